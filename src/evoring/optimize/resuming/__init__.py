"""Decides whether a folder's results came from the present function.

`sameness` holds the folder against the function's `fingerprint`, its `inputs` and its values. Its `labels` only name
the folder.
"""
