# Liars that coordinate

## Problem

A million schedules missed three faults of b92a03e: false heights starved the fetch of a proposal, a censor kept its term while
voters lagged, and relayed payloads displaced a gateway's certificate. The liars falsified no heartbeat, sent every peer the same
valid data and acted alone. Credit was checked only without timed faults, and progress only against 60 s.

## Design

One adversary controls all faulty nodes. It finds the fields of each message by reflection over the product's table, so a new
message needs no work, and signs a lie again so that it gets past the first check. Its plans depend only on the seed and the
phase. The checks derive the connected quorum from the schedule's faults, and never from a validator's own opinion.

## What failed

Independent random tactics found none of the three faults in 1,050 schedules. We then tuned the adversary against the known
faults, so the rates below overstate its power against unknown ones.

| Obstacle | Change |
|---|---|
| Each fault needs three or four tactics at once | A plan draws one intensity for all tactics |
| A validator that lies everywhere is only banned | Intense plans send valid messages, and lie in heartbeats |
| With payloads of 100 bytes the stall at 7 validators took 3 s, and with 60 kB 39 s | One large burst in a run |
| The whole close bound hid one step that took several times its term | Each ordered step is checked too |
| A censor was replaced at once, because it proposed nothing, or payloads that no quorum had | It waits for a burst, which gives it one payload for each block |
| The window for a victim's certificate is a few round trips | The victim's countersignature waits for the burst, which stands for a perfect prediction |
| A first burst spent the quota of the aimed one | One burst in a round |

| Fix reverted | Validators | Failing schedules | Core-seconds for a schedule |
|---|---|---|---|
| Payloads come from the proposer | 10 | 6 of about 400 | 1.1 |
| Voters hold the chain, and always check for censorship | 10 | 1 of 1,000 | 1.0 |
| Own payloads have their own quota | 16 | 3 of 500 | 2.7 |

Each of those seeds passes with the fix, and some are kept as mutation tests. A schedule of 7 validators takes 0.5 core-seconds.

## Other findings

- The view timeout and the fetch timeout kept their backoff after an outage, so each liar then cost 3 to 14 s.
- A check-in that met its own gateway in the 0.4 s before it was ready stayed at a liar's gateway until the roster was sealed.
- Refusals by f+1 other gateways after the deadline ended an upload that the own gateway still held. We first blamed the
  simulator's short timeouts and exempted the case, which was wrong.
- An investigation waited for the shares of a validator that had just left.

Two failures were the checks' own: a payload that its author lost in a crash, and the 5 s for which founders wait if the genesis
file is old.
