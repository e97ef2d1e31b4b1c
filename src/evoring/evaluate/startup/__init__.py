"""This folder is on the PYTHONPATH of the programs that a problem starts, so it holds only `sitecustomize`."""
