# Breeding from fronts and niches

## The problem

Islands ranked by one number. With a second objective, the archive would keep a [front](elites.md), but nothing would
breed from its far end: a small network that is less accurate never won a tournament. Likewise `Infeasible` gives no
fitness, so a search whose random structures are all infeasible had nothing to climb.
