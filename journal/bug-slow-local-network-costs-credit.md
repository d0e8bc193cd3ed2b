# A slow local network costs punctual workstations their credit

- **Found by** `ten-times` ([earlier work](bug-uploads-congest-the-local-network.md)).
- **Symptom.** Below about 350 Mbit/s, a hospital of 400 was still uploading at its bound. Its workstations had begun before the deadline.
- **Cause.** The bound assumed 500 Mbit/s for every local network.

**No rule without a new approval can fix that.** A faulty hospital has its own workstations, so it can send exactly the messages of an honest one with a slow network, at the same times.
Validators that wait for the one wait as long for the other. [Resumption](bug-uploads-restart-from-the-first-byte.md) saves only repeated bytes.

**Fix.** `governance propose local-rate NAME MBIT_S` approves a hospital's rate. N then covers its whole quota at 90% of that rate, also below 64 workstations, and the latest start of each queued upload follows it.
So does the time for its uploads to other hospitals, if its local network is slower than its link. A high rate shortens N: at 10 Gbit/s, a hospital of 400 holds the uploads for 26 s instead of 138.
Without an approval, each bound is as before.

The rate belongs to one hospital. A setting of the consortium would have given a liar with a quota of 400 the rate of the slowest clinic.

**Cost.** The hospital's gateway can hold the uploads for that time: 730 s for 400 updates of 20 MB at 100 Mbit/s. A request to found or join cannot state the rate, so it takes a proposal.

Real processes, with 380 updates of 2 MB on 100 Mbit/s, a deadline of 10 s, and 6 workstations elsewhere. One run each:

| Build | Credited of 386 | `ingest_s` |
|---|---|---|
| 46c444ff | 35 | 37 |
| An approved rate, with resumption and pausing | 385 | 69 |
| **And with windows that follow the link's rate** | **386** | 65 |
| The same without an approval | 55 | 40 |

Without an approval, the link could have completed about 200 updates by the bound. But all queued uploads become overdue and start together, so few end.
A cap on overdue uploads would complete more. It was not built, because faulty workstations that fill the cap would then cost their colleagues the credit on a fast network.

**Tests.** `TestLocalNetworkThatOutlastsTheBoundCostsNoCredit` now approves 240 Mbit/s, with the same 35 s. `TestSlowLocalNetworkWithoutAnApprovedRateCostsNoCredit` runs its former case.
Also `TestApprovedLocalRateChangesOnlyTheBoundOfItsHospital` and `TestOnlyAQuorumApprovesALocalRate`.
