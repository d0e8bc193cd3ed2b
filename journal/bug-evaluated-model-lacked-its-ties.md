# The model that a query evaluates lacked its tied tensors

Found by a model's trial of governance.

**How it showed.** `FEDLEDGER_EVALUATED_MODEL` and the socket's file had `embedding` but not the tied `head`. Only the Python package restored it.

**Cause.** The agent passed on the canonical file, and expanded only the task's own model.

**Fix.** It passes the file that `model export` would write.

**Test.** `test_evaluated_file_has_all_tied_tensors`.
