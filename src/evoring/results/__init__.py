"""What comes out of a run, for any problem: exports, their second scoring, trials and plots."""
