# A halt or a pause used up the wait of a query

**Found by** a model's trial of the operator's tools, once. Nobody can join in a halt, and no agent can check in during a pause, but the 7 days ran on. The query then ended, or spent its only release without the missing hospitals.

**Cause.** `JoinDue` measured the agreed time from the query's creation.

**Fix.** While the ledger is halted or the query is paused, `JoinDue` keeps its remaining time. The short wait for further workstations starts again afterwards.

**Limit.** A halt of protocol 5 still counts, because the upgrade has no agreed time from which to continue.

**Test.** `round.TestHaltOrPauseDoesNotUseUpTheWaitOfAQuery` failed before.
