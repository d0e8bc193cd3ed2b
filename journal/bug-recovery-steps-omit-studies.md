# The recovery steps omit studies

Open, and no fix has been tried. **Found by** a model's trial of the operator's tools. [The known issues](../docs/known-issues.md) say how it shows.

**Cause.** They name only the files at the top of a workstation's directory, and a pause without the round's study.

**Expected to fail:** `agent.TestRecoveryStepsCoverTheDirectoriesOfStudies`, `doctor.TestFindingOfALostOptimizerStateNamesItsStudy`.
