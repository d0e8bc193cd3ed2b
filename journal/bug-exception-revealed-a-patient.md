# A trainer's exception revealed a patient (partly fixed)

Found by a model's [review of differential privacy](review-of-differential-privacy.md).

**How it showed.** One patient with a code beyond an embedding made `send_patient_steps` raise, and the log showed the workstation's absence.

**Cause.** A batch failed as a whole.

**Fix.** A batch that raises is bisected, and a patient who still raises counts as zero. The error is logged on the workstation. If all patients raise, so does the call, because the fault is then in the code.
[Queries](bug-one-row-removed-a-workstation.md) follow the same rule.

**What no fix can cover.** The trainer is the user's program. If it crashes or hangs on a patient, the agent has no sum of the others, so it can only stay absent or send a substitute.

| Option, on paper | Result |
|---|---|
| The agent sends zero with noise for a failed trainer | The log hides the failure, but the total moves by the whole workstation's sum instead of one clip norm. A trainer that never works would be paid |
| Catch exceptions of the `Dataset` too | An outage of the storage would then train on a part of the patients, and a crash or a hang remains |
| A sampler of constant time | It hides the noise from an observer of timing, but the trainer's own time still depends on its patients, and the upload shows it |

**No rule hides a trainer's time.** Let a trainer return at once without one patient, and with that patient after the round, or never. An agent that uploads at a fixed time hides the delay, but with the patient it has no result by then.
If it stays absent, the log shows the patient with certainty. If it sends a substitute, that does not depend on the trainer's result, which can be any number of clip norms away from it, so no noise for one clip norm covers the difference.

So epsilon still excludes participation and timing.

**Test.** `test_patient_whose_loss_raises_counts_as_zero`.
