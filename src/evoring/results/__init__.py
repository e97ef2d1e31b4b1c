"""What comes out of a run, for any problem: exports, their second scoring, seeds for a new run, trials and plots."""
