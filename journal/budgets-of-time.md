# Budgets of time

## The problem

`minimize` chooses each child with a model, which takes 1.3 ms, and keeps one child under way for each worker, so that the model is fresh. That is right if evaluations are counted or dear. A free function made about 900 a second on 8 workers, and left the cores idle.
