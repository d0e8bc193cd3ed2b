# PyTorch's own loaders exceeded the clip norm

Found by two models' trials of `send_patient_steps`.

**How it showed.** One patient moved the published sum by 8 to 69 clip norms with `batch_size=None`, an oversampling `SubsetRandomSampler`, or a `BatchSampler` as the sampler.

**Cause.** The check listed what it refused, looked one level deep, and passed every iterable that it did not know.

**Fix.** It lists what it accepts, by exact type: a `DataLoader` with a `BatchSampler` that keeps the last batch, the default `collate_fn`, and a sampler whose indexes are a permutation of the rows.
It follows `Subset`, `ConcatDataset` and `StackDataset` to their rows, and compares the addresses of tensors' rows. It reads no patient's values.

| Option | Result |
|---|---|
| Draw the indexes and check only those | Rejected on paper. `drop_last=True` would pass or fail with the number of patients, and a second draw can differ |
| Accept a list of batches | Rejected on paper. `list(loader)` hides any sampler |
| Count equal rows once | Rejected on paper. Two patients can have equal rows |

Dropout was the same kind of fault: with a known seed, one more patient shifts the masks of all later ones. The steps now run with secret seeds, and the trainer's generators are restored afterwards.

A second trial got 28 clip norms from workers with a seeded `generator`, and 20 from a `StackDataset` in which one distinct part hid the repeats of another. The call now iterates a copy of the loader whose workers have secret seeds,
and no data may occur in two rows (`test_workers_have_secret_seeds`).

**Cost.** Workers start in each round, also with `persistent_workers`. A list of batches, a generator, an `IterableDataset` and a `collate_fn` are refused. What a map-style `Dataset` returns for an index defines the patient, so it cannot be checked, and nor can a loss that reads other patients.

**Tests.** `test_batches_that_exceed_the_sensitivity_are_refused`, `test_each_patient_moves_the_sum_of_an_accepted_loader_by_the_clip_norm` and
`test_dropout_of_patients_does_not_follow_the_seed_of_the_trainer`. Three earlier tests passed lists of batches, and now pass the same rows in a `DataLoader`.
