# The metrics `val` and `val/acc` ended the MLflow tracker

**Found by** a model's trial of the trackers.

**How it showed.** With MLflow's file store, `fedledger-track` ended with a traceback.

**Cause.** That store makes a file of each name, and a directory of each part before a slash.

**Fix.** There, the later of two such series is named `val value` or `val slash acc value`. Stored series keep their names. Any other refusal of a write, as by a server with a file store, is an error of one line.

**Test.** `test_file_store_takes_a_name_that_is_a_directory_of_another`.
