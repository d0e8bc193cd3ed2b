# The recovery steps omitted studies

**Found by** a model's trial of the operator's tools. After the documented reset, an agent that serves a study exited again, and the copy of the evidence lacked that study's receipts.
The documented pause did not end a study's stuck round, and the next step would have reset the optimizer of `default`.

**Cause.** The pages preceded studies. They named only the files at the top of a workstation's directory, and commands without `--study`. No test ran them on a ledger with a study.

**Fix.** The steps name `studies/`, and each command has `--study STUDY`. `doctor` names the study.
A pause of any study could have been made to end the round, but a vote about one study would then spend another's privacy budget.

**Tests.** `agent.TestRecoveryStepsCoverTheDirectoriesOfStudies` failed before. Tests now [run the procedures](procedures-as-tests.md).
