# Where the time goes on 600 cores

## The questions

The simulator charges no CPU to a peer, and one machine can hold 600 evaluators only if they sleep. That leaves two questions, for 75 machines of 8 cores.

1. **How soon do 600 burnt cores reach an answer under churn, and how far is that from the least that they could need?**
2. **What is their goodput with the wide island on, and where does the rest go?**

`studies.answer.machines` runs the search and prints the tables.
