# The sum of the patients' steps was divided by the check-in's count

Found by a model's trial of the clients.

**Symptom.** Under `privacy_unit=patient`, sites with 2,000 patients and an enrolled maximum of 500 moved the model by 0.2 where every step was 0.05, in each round and without a flag.
A `sample_count` in `config.toml` that differs from `patient_count` did the same in the first round.

**Cause.** `EncodeNoisyUpdate` took the check-in's count as the number of patients in the sum, and ignored the count in the file.

**Fix.** The divisor is the file's count, and at least the roster's weight, so one patient still moves the update by at most the clip norm.
A smaller count cannot be corrected, because the noise would not cover it. The agent therefore withholds the update, before any charge, if the check-in used a configured count over 1% above the reported one.

**Cost.** That workstation loses the credit of its first round. A trainer that lowers `patient_count` between rounds, against the manual, still has one smaller step, and its record says so.
A count that follows the data now also scales a capped site's sum, which epsilon does not cover, like any declared count.

**Tests.** `model.TestSumOfStepsIsDividedByItsOwnPatientCount` and `agent.TestConfiguredCountDoesNotScaleTheStepsOfPatients`. Both failed before.
