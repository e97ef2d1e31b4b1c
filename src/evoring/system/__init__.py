"""Small pieces of plumbing that peers, workers and commands share: tasks, frames, standard error and terminals."""
