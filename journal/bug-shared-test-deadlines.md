# Two tests timed out on a loaded machine

**Found by** test runs at a load average near 300.

**Cause.** Each had one deadline for many steps. `TestDashboardShowsEachStateOfARunningLedger` had 3 minutes in all, and takes about 45 s on a
busy machine. On one core with 16 busy loops, that deadline ended in its last step.
`TestScrubRefillsEntriesThatAllValidatorsLostSilently` counted four stops and starts toward the 60 s for the refill.

**Fix.** The same timeouts now apply to each wait, and a browser tab has 15 minutes. The assertions are unchanged.
