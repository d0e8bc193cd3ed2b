# A list in the configuration stopped every Flower `NumPyClient`

A model's trial of clients found it. With `milestones=[30,60]` all trainers failed. `[1,2.5]` and `null` arrived as text, and
`--run-config 'lr=0.1 epochs=2'` set `lr` to a string.

**Cause.** Flower passes only scalars to a `client_fn` app, and the adapter converted all values for a `ConfigRecord`, also those of `run_config`.
The flag was split only at its first `=`.

**Fix.** Such values cross Flower as marked JSON text, which a wrapper around the client decodes. `run_config` is not converted. The Message API gets
floats for mixed numbers and no key for `null`. The flags take several pairs, and refuse text that could be read in two ways.

**Test.** `python/tests/flower/test_configuration.py`.
