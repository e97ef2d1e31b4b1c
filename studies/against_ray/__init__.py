"""A scenario's search written for Ray, with what a careful lab would add: shared storage and a register of ids."""
