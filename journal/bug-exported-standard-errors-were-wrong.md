# Exported standard errors of a survival curve were wrong, and looked exact

Found by a model's trial of queries.

**How it showed.** An export with a small cell had 0.01956294583355337 without an interval, for a true 0.0821. The worst of 500 cohorts was 70 times too small.

**Cause.** The error came from the curve of banded counts, which had already been rejected for the survival value itself.

**Fix.** The export gives the cell of a geometric grid that holds the true error. Its ratio is 2 if the fewer of the events and the survivors are below twice `min_cell_size`, and its square root at each doubling.
Below `min_cell_size` the error is suppressed. A linear step in proportion to the error, as for a mean, would itself have shown the error's first digit.

**Test.** `answer.TestProtectedStandardErrorHoldsTheExactOne`.
