"""The History port over a folder; `model.history` has the format.

batching   turns orders and their outcomes into blocks, on the loop
log        the port, and the thread that does all that touches the disk
writer     appends this peer's blocks to its segment
files      keeps the folder: its own files and its copies, within the limit
tables     counts failures by cause
folder     reads a folder, also that of a stopped peer
"""
