# `doctor` advised a departed validator to apply, and warned of a disk of the documented size

**Found by** a model's trials as an operator, and by comparing the manual's pages.

| Fault | Cause and fix | Test |
|---|---|---|
| A removed or replaced validator was told to get its hospital added | The status did not state the departure, and the peers' refusal of a former key counted as that of an unknown one. Either now gives one finding with the right steps, also while the process is stopped | `departed_while_down.sh` |
| A lost model or optimizer state had no study, and `propose pause` selects `default` | The finding names the round's study and its flag | `doctor.TestFindingOfALostOptimizerStateNamesItsStudy` |
| A member with the documented 2 GB always had a warning and an alert | Both used 10 GiB. The limit is now 1.5 GiB, and at a validator a tenth of the disk up to 10 GiB. The alert reads it from a metric | `doctor.TestDiskOfTheManualsSizeGetsNoWarning`, `alerts_test.yml` |
| `/readyz` meant "has caught up", but did not cover the log | The status code is right: a wiped validator earns its hospital credit while it fetches old entries, and a 503 would take it out of service. The body and the manual now say so | `dashboard.TestReadinessNamesAnIncompleteLog` |

`/healthz` needed no change, because [a large state no longer stalls each round](bug-large-state-stalls-the-event-loop.md). The manual now gives the manifests' 2 minutes.
