# The sum of the patients' steps was divided by the check-in's count

Found by a model's trial of the clients.

**Symptom.** Under `privacy_unit=patient`, sites with 2,000 patients and an enrolled maximum of 500 moved the model by 0.2 where every step was 0.05, in each round and without a flag.
A `sample_count` in `config.toml` that differs from `patient_count` did the same in the first round.

**Cause.** `EncodeNoisyUpdate` took the check-in's count as the number of patients in the sum, and ignored the count in the file.

**Fix.** The divisor is the file's count, and at least the roster's weight, so one patient still moves the update by at most the clip norm.

**Still open.** A count below the roster's weight cannot be corrected, because the noise would not cover it. That step is smaller by their ratio, for one round.

| Attempt | Result |
|---|---|
| Withhold the update if the configured count is over 1% too large (5e719cf5) | Undone. A model's trial showed that 2,050 for 2,000 at one site of four aborted the round, and spent the others' budget |
| Check in only after the first run | Not built. With a correct `config.toml`, every slower trainer would lose its first round |

**Cost.** A count that follows the data now also scales a capped site's sum, which epsilon does not cover, like any declared count.

**Tests.** `model.TestSumOfStepsIsDividedByItsOwnPatientCount` failed before. `agent.TestConfiguredCountDoesNotScaleTheStepsOfPatients` expects the open case.
