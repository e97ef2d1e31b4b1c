# A program as the fitness

`evoring.Command` runs a program in a fresh copy of a template. [The manual](../docs/commands.md) has its rules.
