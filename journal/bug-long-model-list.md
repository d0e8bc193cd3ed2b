# A member could not export with about 1,900 retained models

- **Found by** a model's trial with `retained_rounds=4096`. A review found the limit of 1 GiB.
- **Symptom.** `model export` at a light gateway hung, and the gateway logged `encoding has more than 65536 items`.
- **Cause.** The whole list of models was one message. Separately, the commands refused any body above 1 GiB, although a model
  may have 1.6 GB.
- **Fix.** `ListModels` returns pages of about 512 models, from a given round on. A larger limit was rejected, because pinned and
  replaced models give the list no small bound. A file may now be as large as a frame, 2 GiB.
- **Tests.** `node.TestLongestModelListReachesAMember`, `apiclient.TestModelListJoinsAllPages` and
  `apiclient.TestLargestModelFitsAResponse`. The last compares sizes only; no model above 1 GiB was exported.
- **Cost.** The request has a new field, and a long list takes several round trips.
