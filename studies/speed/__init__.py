"""The figures of docs/performance.md: `series` runs drills back to back, and `report` judges and sums them up."""
