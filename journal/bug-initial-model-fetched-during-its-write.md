# A validator fetched the initial model while it wrote its own copy

**Found by** `TestWeakHospitalsKeepTheirCreditOverRealTCP`, on a machine that was short of processors.

**Symptom.** Round 1's `max_egress_bytes` sometimes exceeded 39.6 MB. With six runs at once on three cores, a validator sent
at least one whole copy of the 8 MB model in 13 of 18 runs, and in 8 of 9 runs of 275925f. The
[runner's accounting](bug-egress-charged-to-an-earlier-round.md) was a second cause.

**Cause.** At its first start, a validator writes `initial_model_path` to its artifacts on a worker. Catch-up knew only its own
writes, so it asked a peer for the model if one connected before the sync. The same held for the manifest.

**Fix.** `artifact.Cache` lists all writes in progress, and catch-up asks for none of those artifacts. In 24 such runs, no
validator asked for an artifact.

**Unchanged.** A decline that arrives while the peer reads an artifact from its disk cancels nothing, which is why whole copies
were sent. Dropping those answers could starve a validator whose sources all have slow disks, since it declines overdue requests.

**Test.** `TestInitialModelIsNotFetchedWhileItIsWritten`.

**Cost.** None.
