# A target near 6,400,000 lost its digits

**Found by** a model that tried inputs from public bug reports.

**How it showed** A coordinate that moved by 0.1 a row had a persistence error of 0.042 for 0.012.

**Cause** Cells are read in single precision, whose step there is 0.5.

**Fix** A target is refused if that rounding is over a hundredth of its mean squared change, with the remedy: subtract a constant. Such an input is
named as an assumption.

**Test** `tests/pitch/test_misreadings.py`: the last two tests.

**Cost** Such a target needs that step first.

**Tried and failed** By reasoning: subtracting the constant ourselves. Exported networks take and give single precision in the log's own units, so
their users would lose the same digits.
