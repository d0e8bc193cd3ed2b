# The total epsilon added the budgets of two units

**Found by** a model's trial of studies and queries.

**Symptom.** After a study with `privacy_unit=workstation` and epsilon 4, and a query with epsilon 1, `workstation status` printed a total of 4.184.
It is 9.094 for a patient, and has no bound for a workstation.

**Cause.** The accountant kept one sum of rho. So did the ledger, whose rosters replace the record of a lost disk.

**Fix.** Both also keep the part that is for patients. The total names its unit, which is the workstation only if every charge is known to be for that.
Otherwise it is for a patient, and counts the rest four times. `max_epsilon` converts the charges of a lost disk likewise.
`workstation status` now reads `privacy-budget.json`, because an agent that is killed during an upload has charged a round that no record states,
as a model's trial of the clients also found. That file now has the limit and the delta too.
It omits the total in the records of the previous release.

**Rejected on paper.** Counting all lost charges four times needs no change of the ledger, but would cost a workstation with `max_epsilon` three quarters of its budget after a lost disk.

**Follow-up.** In a model's trial of the fix, the rounds that a workstation had missed in one study absorbed a lost charge of the other unit: 4.162 for a true 6.909.
Each unit is now merged by itself (`workstation.TestMissedRoundsHideNoLostChargeOfAnotherUnit`).

**Cost.** One more number for each workstation in snapshots and rosters. The ledger has no unit for the charges of protocol 5, so those count four times after a lost disk.

**Tests.** `workstation.TestTotalEpsilonHoldsForItsUnit`, `workstation.TestLimitConvertsTheChargesOfALostDisk`, `round.TestRosterStatesTheChargesOfEachUnit`,
`agent.TestRefreshedBudgetHasTheChargesThatNoRecordStates`, `agent.TestBudgetIsStatedWithoutARecord`.
