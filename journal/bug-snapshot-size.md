# A large snapshot could be neither sent nor received

**Found by** a model's review of studies, as an untested suspicion.

## Cause

The transport accepted 64 MiB, 768 KiB for each study, and an investigation of the workstations in the *local* state. The ledger admitted far more, and a validator
that is behind cannot know how the state has grown. Beyond the limit a validator still stored its snapshot, but dropped it instead of sending it, so nobody could catch up.
Separately, the decoder refused a map of over 131,072 pairs, and `WorkstationRhos` may have 195,000. No validator could then have restarted.

The maxima below are computed from the limits and the measured encoding of one element, with names of 100 bytes. No such snapshot was built.

| Part | Formula in bytes | Before, MB | After, MB |
|---|---|---|---|
| Workstations, replaced keys and spent budgets | 195,000 · 420 | 82 | 82 |
| Proposals | 148 · (8 · 89,000 + 192 KiB), and 32 closed ones | 137 | 137 |
| Consents without their names | 256 · 1,024 · 300 | 79 | 79 |
| Names in consents | 256 · 65,000 · 102; now 65,000 · 8 KiB | 1,697 | 532 |
| Terms, manifests and settings | 256 · 270,000 | 70 | 70 |
| Hourly and daily models, and a lead's rollbacks | 256 · 120 · 2,345 | 72 | 72 |
| Retained rounds | 256 · 4,096 · 2,459; now 69,632 · 2,459 | 2,578 | 171 |
| Deleted studies | 65,536 · 510 | 33 | 33 |
| An investigation | 65,000 · 3,712 | 241 | 241 |
| **Total**; a frame holds 2,147 | | **4,989** | **1,417** |

The rest of a frame holds about 300,000 further models. A study adds one each month, and a quorum one with each pin and two with each replacement.

## Fix

| Option | Result |
|---|---|
| Accept the maximum from any peer | Rejected on paper. A faulty validator could make one that catches up allocate gigabytes, and rate limits and queues scale with the limit |
| Take the size from f+1 heartbeats | Rejected on paper. A new validator may know only its bootstrap peer |
| **The `round_open` entry states a size above 64 MiB** | The peer first answers with the proof alone, and the receiver raises its limit to the certified size. It costs one round trip, and replaces the formula |

Two limits across studies keep the total within a frame. That on consents is for each hospital, so none can use up another's.

A round that protocol 3 or 4 opened states no size, so a validator that is still in such a round keeps the limit of those protocols.
