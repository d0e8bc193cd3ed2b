# `run_trainer` interrupted the work after a study's last update

Found by a model's trial of trainers.

**How it showed.** A trainer that sent early and saved its state 1 s after the outcome saved 2 of 3 rounds.

**Cause.** The time for work after `send` passed while `send` waited for the outcome. The closed socket of the ended study then counted as a missed task.

**Fix.** That time starts when `send` returns, and nothing is interrupted after the study's end.

**Test.** `test_work_after_a_late_outcome_is_not_interrupted`.
