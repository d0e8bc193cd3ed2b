# `audit receipt` called an unaltered record tampered

- **Found by** a model's trial of the audit commands.
- **Symptom.** A record with the clipped tensors `B` and `b` gave `tampered: the field "b" occurs twice`.
- **Cause.** The check for repeated fields ignores case, as `encoding/json` does for structs. It also did so for the keys of `tensor_factors`, a record's only map.
- **Fix.** Those keys are compared exactly.
- **Test.** `TestOnlyTensorNamesInARecordAreCaseSensitive`.
- **Cost.** None.
