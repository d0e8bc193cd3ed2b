# A model without BatchNorm counters no longer loaded

- **Found by:** A model's trial of the [fix for module versions](bug-state-dict-lacks-module-versions.md), which caused it. No release has it.
- **Symptom:** With a model file that lacks `num_batches_tracked`, `load_state_dict` failed with "Missing key(s)".
- **Cause:** Every module got its current version, and BatchNorm supplies a missing counter only to an older one.
- **Fix:** A module gets no version if the model lacks one of its own tensors.
- **Cost:** None.
- **Test:** `test_model_without_batchnorm_counters_loads` failed before.
