# `workstation status` omitted refusals

- **Found by** a model's trial of the reports. A revoked workstation's study stayed "halted for an upgrade". After `study leave`, an evaluation's record said only that its files had not arrived.
- **Cause.** The agent stored only the refusal of a request for a task, and none for the founding study. The end of a round replaced a download's error.
- **Fix.** It also stores the refusal of a request for a result, and each refusal in the founding study. The reason of an interrupted download ends with its last failure.
- **Open.** The client returns only a refusal by f+1 validators, so at a member or behind a firewall only the log has it.
- **Tests.** `agent.TestRevocationDuringAHaltReplacesTheStateOfAStudy`, `agent.TestRevocationIsTheStateOfTheFoundingStudyUntilAnEnrollment` and `agent.TestInterruptedDownloadStatesItsLastFailure` fail without the fix.
