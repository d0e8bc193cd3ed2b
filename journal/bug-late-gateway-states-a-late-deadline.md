# A gateway that learned late of a task stated a late deadline

- **Found by** two models' trials, of the core and of the gateways, with a packet filter or SIGSTOP at the end of a round.
- **Symptom.** `task.deadline` was 15 to 29 s later than at other hospitals, and beyond the end of check-in. Punctual workstations lost the round, and the record blamed their trainers.
- **Cause.** A process started the whole training time when it saw the task, however late. Reading the code showed the same mistake twice more: the workstation counted
  from the receipt of the answer, which is late if it was paused, and it believed another hospital's validator.
- **Fix.** [One due time for a task](task-due-time.md), which also lists the costs and the rejected options.
- **Tests.** `light.TestGatewayThatLearnsLateOfATaskStatesItsDueTime` was 25 s late before, `workstation.TestDelayOfATaskMovesNoDueTime` 20 s, and
  `workstation.TestLyingGatewayOfAnotherHospitalMovesNoDueTime` off by the lie. `light.TestLiarMovesNoDueTime`, `light.TestLiarCannotRevertAStatedTime` and
  `light.TestDelayedReportsMakeNoStatedTimeLate` cover the new messages.
