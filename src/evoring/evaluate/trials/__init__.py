"""What lies behind `evoring.trial()`: checkpoints, what they were made with, and pruning."""
