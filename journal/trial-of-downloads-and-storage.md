# A model's trial of aggregate downloads, shared kept tensors and the workstation standby

A model that had written none of the code ran [these features](aggregate-downloads.md) at e0df8bc7, once each, on a machine with a load of 400 to 630.
It used 4 validators, a member, a standby and 6 agents with a NumPy trainer, for about 290 rounds. The model had 8 MB of kept tensors, two ties and 2.8 MB of averaged ones; a second had 9 million parameters.
All traffic passed a proxy on loopback that counted bytes, limited rates and cut connections. No model was lost, and no wrong one was served.

## Findings

| Finding | State |
|---|---|
| After one flipped bit in the shared copy of a base, each later incremental backup reported "and the retained models", although no archive had a model of that base. `verify` failed with a hash that named no file | Fixed. A backup compares the copy's file with a checksum beside it, which needs no key, and replaces it. That repairs the earlier archives too. Rewriting the copy each time would have needed no checksum, but would send the base to an off-site mirror each day |
| A restore without a base counted 1 missing model, however many needed it | Fixed |
| `doctor` listed a missing model up to three times | Fixed |
| Revoking a workstation leaves its standby enrolled, and that key still exports the model | Documented. The ledger does not record where a standby runs |
| A lagging validator got models at 5.4 MB/s and aggregates at 1.5 MB/s from three peers, so an aggregate saved no time | [Fixed](flood-budgets.md#the-price-of-a-piece) later |
| A gateway that takes a whole model also downloads the kept tensors that it holds | [Fixed](bug-frozen-model-never-arrives.md) later |

Each request for a piece costs `ratelimit.FetchCost`, 2 ms, of a share of 1/64 core. That allows 7 pieces a second from each peer, which matches the measured 20.
The price was set for a request that fetched a whole model. A member draws on the members' pool, and got 37 MB in under a second;
by calculation, all members together get about 220 pieces a second from one validator. A price by the size of the piece would remove that limit, but changes the [flood budgets](flood-budgets.md), and needs a flood run.

## What held

| Case | Result |
|---|---|
| `make test-upgrade` | All four released commits pass |
| Data, a full and an incremental backup of 1aee754, with kept tensors, a pin and FedAdam | They verify and restore. All models export, and training and a rollback go on |
| Retention, pins, three bases, rollbacks between them, and a wiped validator | All 13 retained models export with their digests, also at the member |
| A flipped or deleted base, at a running or stopped validator | `doctor` and `verify` report it, and a backup refuses the flipped one. An export, a start or the scrub refills it |
| All validators restored from incremental backups whose first archives were gone. Two had lost another base each, and one the first model | All 17 models export |
| The member and the standby up to 6 rounds behind: FedAvg, FedAdam, `update_bits=15`, aborted and repeated rounds, a change of optimizer, a rollback | Both serve the current model, and no step led to another digest. All 1,142 inputs of trainers agree within their rounds |
| A workstation without its validator | It gets about 1 MB a round for a model of 10.8 MB with `update_bits=15`, and 3 MB with FedAdam |
| Its connections cut after 7 MB of an aggregate of 10 MB, or after 19 MB of a model of 37 MB | It resumes, and is credited |
| `gateway status` and the dashboard in Chromium | Both show "model download: 3.1 of 36.8 MB" |
| The standby by its manual, and a stop of the validator | Its workstations are credited. Its key reads the log and the models; its commands for proposals, revocations and the privacy policy are refused |

Not tried on real processes: a skipped round, a lying source, encrypted keys, and two machines.

## Changed tests

The model read every changed or removed line of the existing tests from 393508d8 to e0df8bc7, and those of bec8cf80 and 52f25516.

| Change | Verdict |
|---|---|
| `computeOverloadDelay` allows four times the longest late countersignature after a withheld one | Looser, and right: it follows `Gateway.IsComputing`, and stays within the documented ten grace periods. The factor was undocumented |
| `TestHospitalOfAFailedValidatorUploadsOnceElsewhere` | As strict for the failed hospital, in the same schedule. The total is exact in a second schedule |
| A vote for a result needs a synced blob that `artifact.Load` decodes to the digest | As strict. It would refuse a model with a separate blob of kept tensors, so no schedule covers that form |
| The tests for `host.RunClock` | One was overwritten, and has been restored. The others are additions |
| The simulator's bounds after a gateway's failure | Since 52f25516 they move by at most one bound, as documented |
| "before the cutoff" in `TestSealingOfABatchThatOutlastsTheGracePeriod` has other arrivals | The former ones now give batches of 36 and 1 instead of 37, as the shorter pause of 353a4a8f intends. The new case's size is exact too |
| `TestOverflowingDigitsAreBoundedByTheNormTest` ran 4 rounds instead of 5 | Restored, and it passes |
