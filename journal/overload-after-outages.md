# Credit that was lost after outages

## Problem

The [check of protocol 2](promise-check.md#the-check-of-protocol-2) left three losses of credit open: seven hospitals after a power
cut, one after the upgrade, and eight simulated schedules whose state was one trust period old.

## Repeated fetches filled the downlink

We suspected a busy loop, descriptors, ports and the workstations' probes. The logs supported none of them. The seven hospitals'
workstations used under 2 of their machine's 8 cores, and no error there named a limit. But TCP connects timed out on that client
machine alone, its standbys lagged by up to 30 s in a round in which they sent less than healthy ones, and the lag ended when the
*validators* lost power. That points to incoming data. The run recorded no incoming bytes, so this remains an inference.

A node that lags asked one peer for up to 8 MiB of payloads. After the time that those take at 100 Mbit/s, it asked two more for
all of it, and so on: 200 Mbit/s of copies, which share the link with the first answer and outlast it. The ledger's tests had no
link rates. The simulator's links are first in, first out, so there a copy never slows the first answer.

`TestCatchingUpDoesNotOverloadTheDownlink` shares the link equally, as TCP does. Copies sent for a backlog of 24 MiB, with 16 validators:

| Rule | 50 Mbit/s | 20 | 5 | 20, with payloads of 2 MiB |
|---|---|---|---|---|
| Before | 25 | 623 | Not finished | Not run |
| A timeout quarters the next request | 1.7 | 2.6 | Over 12 | Over 12 |
| That, and twice the transfer time in the timeout | 1.0 | 2.2 | Over 12 | Over 12 |
| Twice the transfer time; the timeout doubles once f+1 peers have missed it | 1.0 | 11 | Over 12 | 8.8 |
| All three | 1.0 | 1.7 | 2.0 | 3.3 |

Any fixed timeout has a rate below which it collapses. A backoff at each timeout would let f peers that withhold their answers
raise it 2^f times. The final rule counts only peers that claim the data, since a faulty leader can propose payloads that nobody
holds, and quadruples the timeout. Smaller requests gave withholders more turns, so a peer that answers fast is asked again.

| 60 validators, 16 MiB | Before | After |
|---|---|---|
| 100 Mbit/s | 1.0 copies, 1.6 s | The same |
| 40 Mbit/s | 36 copies, 50 s | 1.3 copies, 4.6 s |
| 20 Mbit/s | Stopped at 100 copies | 1.9 copies, 13 s |
| 5 Mbit/s | Stopped at 100 copies | 5.1 copies, 137 s |
| 20 Mbit/s, payloads of 2 MiB | Stopped at 100 copies | 12 copies, 78 s. The backoff needs 20 timeouts, and a payload cannot be split |

On real processes, 60 hospitals of 40 firewalled workstations ran three rounds on one machine of 32 cores. One had a link of
30 Mbit/s, and its validator was killed for 2 s in the first recovery. On 1070b6f it lost all credit of both later rounds in two
of three runs. With this file's fixes, and the unrelated commits in between, it lost none in three alternating runs.

## Each attempt polled all validators

The hospital that lost its credit after the upgrade shared 100 Mbit/s between that fetch and its workstations' requests for later
epochs. Each attempt at another hospital began its own 60 handshakes, and a canceled one left nothing: three calls made three
polls in the test. Now one poll outlives its callers. A validator that still catches up also states the epoch that it has
confirmed, so its workstations need no poll. We did not measure what this change gains by itself on real processes.

## A validator that is not ready missed check-in

| Option | Verdict |
|---|---|
| End the wait for epochs once a quorum has answered | Unsound: that quorum is the one in doubt |
| Let the wait grow gradually with the state's age | Removes the split by clock skew, but does not help a validator that restarts alone or lags |
| **Announce waiting workstations in the heartbeat** | Chosen. The grace period covers the wait and a short catch-up, and a liar could hold it anyway |

The simulator again starts three of five schedules at exactly one trust period. With the first fix, one of the recorded seeds still
failed: a validator's state turned stale just after it had joined, and it then ignored the ledger for 5 s of the uploads. Now only
a state that is stale at the first contact waits. All 20 recorded seeds and 400 new ones pass at exactly one period.

## Ended epochs

We looked for more protection for a node that hears only its old quorum. Requiring some number of answers gains nothing, because the
faulty quorum answers too. Requiring more than a quorum stops the node whenever the others are down. One thing was sound: a validator
that catches up now adds its epoch proofs to its refusal, so it counts as an honest answer. The rest is stated in
[the manual](../docs/trust.md#what-remains-assumed).

## Three more ways to stay behind

We found these by reading the code. None was timed on real processes.

| Fault | Change | In its test |
|---|---|---|
| After each timeout of a download the next peer was asked, and the third copy closed the first. Below about 38 Mbit/s no copy of 20 MB could complete | The oldest copy stays open, and a new one closes the second oldest | At a fifth of a copy in each timeout: from no complete copy to one within the time of two |
| The sender repeated a closed copy on its next connection, and the receiver read and discarded all of it | A large answer without a request closes its connection | The copy is not read |
| An announced payload was requested from the next announcer at a fixed interval | Once f+1 validators were asked, the interval doubles up to 4 s | From 270 requests in a minute to at most 30. f announcers cause no backoff |
| A validator stayed ready however far it lagged | It is not ready once f+1 validators have been beyond its phase for 5 s | A refusal instead of an old opening |

These lost on paper:

- **Cancel the first copy at its timeout.** On a slow downlink each copy would be canceled.
- **Double the download's timeout.** f peers that withhold would lengthen it. Waiting for f+1 timeouts takes 84 s with 60 validators.
- **Not ready after any lag of 5 s.** A gateway that lags within the phase still earns credit, and behind a firewall it is the only one.

## What remains

- The two runs on 60 machines were not repeated for this entry.
- With 60 validators, the first 21 requests for an announced payload have no backoff.
- A faulty peer that sends the oldest copy slowly leaves each honest one a single timeout. That suffices only above about 38 Mbit/s.
