# `save_state` deleted another state

- **Found by** a model's trial of clients.
- **Symptom.** After `save_state("a", ...)`, `load_state("a.partial")` returned `None`.
- **Cause.** The temporary file was `NAME.partial`, which is a plausible name of a state.
- **Fix.** It is `.partial-` and a digest of the name. That is constant, so the next save of the name overwrites what a killed one has left.
- **Test.** `test_save_state_keeps_other_states`.
- **Cost.** None.
