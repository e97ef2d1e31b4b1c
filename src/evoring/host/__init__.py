"""What a peer runs on: the real network, disk, evaluator processes and event log, and the process that joins them."""
