"""A program as the fitness. See journal/commands.md.

`command` is what users name. For each evaluation its `program` copies the `template`, fills in the `placeholders`, runs
in that folder, and reads the `figures` of the result. `folders` makes, keeps and removes those folders.
`shell` knows where text would become code. `mentions`, `tables` and `numbers` find a figure in what was written.
"""
