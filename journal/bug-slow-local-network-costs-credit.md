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

## Without an approval

An approval is an option, and the default still lost credit. The argument above holds, so a default that covers 100 Mbit/s lets a liar hold as long as that network needs.
It need not let a gateway hold that long *without progress*. The ledger's credits are the only progress that validators can verify.

| Part | Rule |
|---|---|
| Bound | N starts at 64 updates at 100 Mbit/s. Each credit after the deadline adds two, up to the quota. With two, the batches double, so 400 workstations need three |
| Sealing | The gateway keeps a slot for each of those batches, and seals one `grace_period` before each last seal |
| Queue | On a shared link it runs only the uploads that can end by then, and at least 24. Otherwise 96 share the link equally, and none ends in time |
| Latest start | Waiting uploads start regardless only if the network carries less than 1 MB/s. So 24 or more faulty workstations that keep it busy can now cost credit; the promise covers 16 |

| | Before | After |
|---|---|---|
| Real processes, 380 updates of 2 MB on 100 Mbit/s with a deadline of 10 s, one run each: credits of 386 | 165 | **386**, with an `ingest_s` of 62 and a link that needs 61 |
| Virtual time, 256 updates on 50 Mbit/s | Not run | 157, all that the link carries until the longest bound |
| Hold of a gateway that only stays busy, 5 million parameters, quota 100, 400 and 4,000, calculated | 32, 138, 1,418 s | 133 s for each |
| Hold of a liar that also has its workstations credited one by one | The same | 197, 730, 7,130 s |

**Cost.** The last two rows. Quotas up to 64 are unchanged, and an approved rate of 1 Gbit/s makes the hold of 400 workstations 90 s. [Restarts](bug-restart-forgets-the-extended-bound.md) needed a further fix.
No default covers every network, because a liar's hold would then have no bound.

**A wrong measurement.** The first runs limited only the own gateway's port. The old build then credited all, through the other hospitals.

**Tests.** `TestSlowLocalNetworkWithoutAnApprovedRateCostsNoCredit` is now an assertion. `TestCreditsExtendTheBoundOfALargeHospitalOnASlowLocalNetwork` sends all the bytes. It credits 58 of 256 on 50 Mbit/s
without the extension, and none without the rule for the queue; both are mutations.
