# `load_arrays` used another order than the consortium

**Found by** a model's trial of the Python package with real agents.

**Symptom.** For a file without `fedledger.order`, it returned `layer1`, `layer10`, `layer2`. A list of those arrays, given to `send`, exchanged layers of equal shape without an error.

**Cause.** It kept the order of the header, and the manifest uses the natural order.

**Fix.** Such a file is read in natural order. Exports and the files of tasks state their order, and do not change.

**Test.** `test_file_without_an_order_is_read_in_natural_order` failed before.
