# Studies on real processes

A model that had written none of the studies' code extended the runner and `promisecheck`, and ran 60 validators on one machine.

## The runner

The ledger numbers the rounds, so a scenario cannot list their outcomes. It lists studies with their expected releases, and counts a fault's round from their start.

| Decision | Alternative, and why not |
|---|---|
| Create, join and pause all studies, start the workstations, then resume | Without the pause, a study starts once t+2 hospitals have joined, and its first round depends on a race |
| Check noise on the model's step | The aggregate's unit is not in the log. The check requires that the two are parallel |
| `round_rho=200` | With a realistic budget one missing update is far below the noise. At 200 it is over 10 deviations, and the test allows 5.5 |
| Compare statements with the workstations' receipts | The log would be the product's own account |
| Ask for each artifact under study 0 too | Only the named study's access check would otherwise be tested |

Two mistakes of the runner, both found by a run:

- It hashed the members' files, but a stored artifact has a checksum, so no hash could ever match. It now lists their names, and some joined member must hold one.
- It approved all proposals concurrently. A round that ended among the approvals gave a later proposal an earlier ID, which cost one timed run.

The first run also found that [each action of a member waited 10 s](bug-gateway-holds-the-lock-of-actions.md).

`promisecheck` already matched a late commit with its votes by digest, but kept one commit for each height. A second block at that height went unchecked, and now counts.

## Faults

Both scenarios have 60 validators, 6 members and 223 workstations. They ran on 24 shared cores at a load of 100 to 480, so their times say nothing.

| Run | Result |
|---|---|
| `studies-faults`, first version: 19 faulty for under a minute, then 16 and 12 | 27 of 27 rounds published. Every promise held, except that the runner's file hashes failed the new control |
| `studies-faults` at 31df5fc4: 19 faulty in 14 of 27 rounds, including the whole last cycle, and at least 12 in all | 27 of 27 published, none aborted. 2,033 credits, and no workstation without its receipt. The six private releases had 1.0006 to 1.013 of the promised variance. Every promise held, with 9,614 checks of refusals |
| `studies-obstacles`: a study without workstations, one out of budget, three departures in mid-round | The other studies published all their rounds, and none aborted. Every promise held. The absent study took 15 s, its `check_in_timeout`, three times |

A workstation that waited through other studies' rounds for longer than its own round timeout logged "validator is slow" and asked another hospital too:
879 times in the first run, of which 35 were uploads. That cost no credit, and [is fixed](#waiting-through-other-studies-rounds).

Not covered: queries, trainers' archives, standbys, `privacy_unit=patient`, real agents, and requests from outside while a study's round is open.

## Time among 32 studies

`studies-thirty-two` alternated with `studies-alone-large` and `studies-alone-small` at caf7c675, on 32 idle cores that all 60 validators and all workstations share.
Each run has three rounds of the two measured studies, with 100,000 parameters. The third run of 32 studies failed in its setup, by the mistake above, and was not repeated.
An earlier attempt gave no figure for 32 studies, because its timeout of 170 s was too short.

| Study | Ledger | `round_s` of each run | Median | The workstations' core-seconds |
|---|---|---|---|---|
| 60 hospitals, 600 workstations | Alone | 6.49, 5.76, 6.47; 5.96, 6.62, 6.02; 4.83, 5.49, 5.64 | 5.96 | 22 to 30 |
| | 32 studies | 4.93, 6.47, 5.22; 5.03, 5.96, 4.31 | 5.13 | 24 to 29 |
| 8 hospitals, 80 workstations | Alone | 1.43, 1.64, 1.68; 1.47, 1.81, 1.66; 1.52, 1.77, 1.54 | 1.64 | 2 to 4 |
| | 32 studies | 2.64, 2.23, 2.70; 2.89, 2.64, 2.66 | **2.65** | 11 to 24 |

The small study misses the target of 10% by far. All of its extra second is in `check_in_s`, and the busiest validator needs only 0.2 core-seconds more.
Each of its rounds follows the large study's, or the start of all studies, when hundreds of other workstations verify an opening and their next task on the same cores.
That fits the large study's gain of about the same time.

`studies-order` separates it from a cost of the 32 studies themselves. It has six copies of the small study among 32, after different rounds.
It ran once at 8693d7c8, on the same kind of machine. The four runs alone were at that commit and at 1c8bcbba.

| The round before | Rounds | `round_s`, median and range | Median `check_in_s` | The workstations' core-seconds |
|---|---|---|---|---|
| Its own, alone | 12 | 1.62 (1.33 to 1.85) | 0.53 | 2 to 5 |
| 3 hospitals | 9 | 1.71 (1.53 to 3.18) | 0.64 | 4 to 9 |
| 8 hospitals | 6 | 1.71 (1.33 to 1.83) | 0.61 | 2 to 6 |
| 60 hospitals, or the start of all studies | 3 | 2.36 (2.30 to 2.82) | 1.40 | 13 to 18 |

So 32 studies cost 6% in the median, and 13% in the mean, which two rounds with a slow ingest raise. That run waited 228 core-seconds for its host.
The extra second follows the large round, and comes with about 11 core-seconds of the workstations' process. Two other guesses were wrong:
the validators do not lag (the last opens the round within 0.15 s), and the false failovers are not the cause (this run had no such warning, and has the fix).
No product code was changed for it. Verifying an opening takes about 2.5 ms, so the openings and tasks of 600 workstations explain only about 3 of those core-seconds.
The rest was not profiled, and no run had the workstations on other machines.

## Waiting through other studies' rounds

A workstation cannot tell a long wait from a gateway that withholds its round, and does not know the other studies' timeouts.

| Option | Result |
|---|---|
| No timeout | A faulty gateway could withhold rounds without end |
| Verify each round's opening | Every workstation would work in every round |
| Multiply the timeout by the number of studies | That number is not certified, so a faulty gateway would state 64 |
| Shortly before the timeout, ask the gateway for the open round, and renew the timeout if its study is later in the cycle | Chosen. A faulty gateway gains at most one timeout for each study |

The workstation still connects to another hospital while its study is paused or backed off, or if one round of another study outlasts its timeout.
It logs no warning in those waits, because their timeout shows no fault.

A member's command doubled its retry delay for each attempt that a round's end had voided: six cost 15.75 s. A new round now resets the delay, so they cost 1.5 s.
