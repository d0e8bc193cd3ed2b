# The scenario runner

The runner decides whether a change is right and how fast it is, so its own choices can hide a fault or flatter a
figure. All runs below were on a 32-core machine that other work kept at a load average of 150 to 3,000. They show
that things work, and none of their times is a measurement of the product.

## One path for one machine and for many

A *site* runs some hospitals and writes a record; a *merge* turns records into the output and checks it. `run` is
one site with every hospital. A separate single-machine path would have been shorter, but then the definitions of
the figures would exist twice. Records name logs and aggregates by digest and keep each checkpoint once, because
60 copies of a 20 MB aggregate are too much to collect from 60 machines.

A site whose only validator is dead sees no progress, so its stall timeout would fire and its later faults would never
start. Each site therefore also follows two validators that no fault lists.

## Times

Polling the validators would put the runner's scheduling delay into every figure, so validators report their own
event times and the runner only fetches them. A restarted validator replays blocks and stamps them with later times.
Dropping all restarted validators fails when all 60 are killed. Instead every process's statistics are kept, and each
interval starts at the earliest time of any of them, which a replay cannot move.

## Partitions

| Option | Verdict |
|---|---|
| Firewall rules or network namespaces | Need root |
| A relay in front of each listener | Cannot tell who dials: TLS 1.3 encrypts the client's certificate |
| A hook in the validator | Healthy validators would no longer run the product |
| One CONNECT proxy in the runner | 60 × 59 × 3 links × 2 = 21,240 descriptors, over the limit of 20,000 |
| **One CONNECT proxy process per validator** | Chosen. It also works unchanged with one validator per machine |

Go never proxies a loopback address, so such scenarios advertise `0.0.0.0:PORT` and listen on `127.0.0.1`.

## Descriptors

Wrong guess: that workstations need about two descriptors each. The first run of `crashes` failed with "too many open
files" after 19 validators were killed. About 670 workstations failed over, and each can probe 21 validators and
keeps every answering connection for 30 s. That is sensible on a real workstation, so the product stayed as it was.
Splitting the workstations over processes would split the memory admission too. The runner now caps guest
connections and closes idle ones at the cap, which a client must tolerate from any NAT gateway.

## A slow round must not cost the next one

Workstations first ran their rounds in sequence. In the next run of `crashes`, beside a `full-size` run, 581 missed
round 1. Each then collected f+1 refusals over new TLS connections before it accepted the answer (61,000
refused check-ins in the run), which made it late for round 2, and so on: the rosters had 2,045, 1,159, 863 and 686
members. A round now starts when it opens, an unfinished check-in is abandoned then, and an unfinished submission
goes on beside it.

## Memory

At 5 million parameters, 2,400 updates at both workstation and gateway take 96 GB. Admitting single workstations
would starve gateways, which hold updates until a batch is sealed and have only six batches a round. Hospitals are
admitted whole while any room is left, so one that exceeds the budget cannot deadlock. Workstations behind a dead
gateway keep their share, so 2 s without a finished upload admits one more hospital, up to twice the limit.

With hospitals of 40, and six of 10, two silent validators and a 3 GB budget (18 updates), all 100 workstations were
credited. The peak was 4.0 GB, because the hospital of 40 alone exceeds the limit. The one attempt at `full-size`
overlapped with a second such run and the kernel killed it at 15.6 GB in the runner; 12 GB of that is the limit of 600 updates.

Generating an update takes 8.2 to 9.2 ms with scalar code and 1.5 to 1.8 ms with AVX2 (20 MB, two runs each). Over
2,280 workstations that is about 16 core-seconds a round less inside `ingest_s`.

## Byzantine validators

Two consensus cores with one key would equivocate realistically, but cannot censor or corrupt data. The runner
rewrites what one honest core sends. What that needed:

- A censor's honest core has signed the uncensored block, and repeats that vote in timeouts. Those are rewritten too,
  or the log would accuse the censor of equivocation. The decision is made once per view for the same reason.
- A wrong shard under the honest manifest is stopped by the Merkle proof and never reaches the fingerprint check. The
  adversary holds its hospital's workstation keys, so it commits to the wrong shards and countersigns again.
- Wrong shares overwrite bytes instead of flipping them. The core later serves the finalized, altered payload, and a
  second flip would restore the honest one.

The wrapper sees no incoming message. So the censor recognizes certificates by size, and no forged batch can be
certified, since the honest core would not recognize its acknowledgements. A certified batch with garbage under the
root at a few positions is therefore not covered by any scenario.
