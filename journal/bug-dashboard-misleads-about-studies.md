# The dashboard misleads about budgets, queries and enrollments

Open, and no fix has been tried. **Found by** a model's trial of the dashboard. [The known issues](../docs/known-issues.md) say how it shows.

**Cause.** It shows the spent share of rho instead of epsilon, lists only answered queries, draws bands like exact values, and takes a workstation outside the round's study for one that is not enrolled.

**Expected to fail:** `dashboard.TestSpentBudgetIsNotUnderstatedInBrowser`, `dashboard.TestEndedQueryShowsItsAnswerOrItsFailureInBrowser`, `dashboard.TestSuppressedPointsAndBandsOfACurveAreMarkedInBrowser`, `dashboard.TestLookupOutsideAStudyDoesNotDenyTheEnrollment`.
