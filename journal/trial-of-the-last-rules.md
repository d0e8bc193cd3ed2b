# A model's trial of the last rules of protocol 5

A model that had written none of the code tried them with the product's commands: 4 to 7 validators, a member, and two agents for each hospital, as processes on 6 cores.
The machine's load was mostly between 90 and 160, so the times are no benchmarks. The commits were 19ff7353 to aeef1ccb.

## Faults around the close

Shares now [wait for q records of the close](bug-survivors-release-the-other-secret.md#a-second-close-that-comes-first). A script watched one validator's `last-release.json`, and injected a fault either
at its record of the close or up to 0.9 s after that of the roster. **All 96 rounds published.** The table has the 64 with 4 and 7 validators, which credited every workstation.

| Down already | Fault | Seconds from the fault to the result, in 8 rounds |
|---|---|---|
| f−1 | One is killed | 0.07 to 1.3 |
| f−1 | One is wiped and started | 0.08 to 1.0 |
| f | One is killed and started | 0.3 to 3.3 |
| f | One is paused for 2 s | 2.1 to 3.7 |
| f | All others are killed and started | 0.5 to 2.3 |
| f, in half of the rounds only from the fault | One is killed, and one of those starts | 1.4 to 2.9 |
| The same | The same, with an empty data directory | 2.6 to 5.1 |
| f | One is wiped and started, which exceeds the fault limit | 3.2 to 6.6, and once 12.2 |

The 12.2 s are unexplained, and did not recur. In 14 more rounds with that fault, the longest took 6.4 s, and 5.8 s with a binary from before the rule.

The other 32 rounds had 5 and 6 validators and a slow trainer, which dropped out of 17. A fault at the close cost at most 3.1 s. An earlier one cost up to 13.6 s; in the three logs that were
read, the uploads waited for a [silent gateway](../docs/protocol.md#the-end-of-a-due-phase). `audit verify` accepted both logs.

## A snapshot above 64 MiB

A build with one more field padded the snapshot to 70 MiB of random bytes from round 6 on. A real state of that size has more objects, so it may cost more.

| Check | Result |
|---|---|
| A validator that was 12 rounds behind | Ready 3.4 s after its start |
| A wiped one, with `max_send_mbit_s = 20` at its peers, in an idle round | Ready after 34 s; the transfer needs 29 s |
| The slowest answers of `/healthz` in 12 s | 0.3 to 0.74 s |
| A round, with 3 of 4 validators | 1.0 to 1.4 s before the padding, and 1.6 to 2.8 s with it |
| A data directory | 426 MB |

If that delay grows in proportion, a snapshot of some 500 MB reaches the 5 s of `/healthz`. That was not measured.

## Other rules

| Check | Result |
|---|---|
| A standby's workstation is revoked, at a validator and at a member, or its key is replaced | The standby is revoked in the same round, and `model export` refuses its key |
| Another hospital reclaims that workstation's key | The standby is revoked |
| Another workstation of the hospital is revoked | The standby stays |
| Ledgers of 275925f and 1aee754 with a rollback, upgraded after a kill; the first with a later `accept-privacy` | `audit verify` accepts about 500 rounds of each, with the old cache and without |
| A rollback and an exact query in protocol 5 | `audit verify` and `audit query` accept them |
| A 16th study with `retained_rounds=4096`, beside one with 16 | Refused, with the sum, the limit and the remedy |
| A study whose rounds abort, and study 0 | `doctor` warns at a validator and at a member. For the former, both export the same count of unpublished rounds |
| A round that must abort, with all validators killed every 3 s for 55 s | Two such rounds ended. Before f2d78107, none did |
| A hospital of 80 agents with a million parameters, 16 of them paused at a time for 1 or 5 s, during 45 s of the run | 20 of 21 rounds credited all 86. In the other, four agents missed the check-in of 5 s |

Not tried: the limit on the names in consents, which takes 81 studies, the 7 days of a query with noise, and the upload queue on a congested link.

## Two limits of the design

**Two overlapping exact queries can each hold some hospitals.** Both stayed `waiting`. After `study leave` and the end of that round, the first ran and gave the right answer.
But the refusal advised only another cohort or policy, which a participant cannot choose, and it repeated that directly after the hospital had left. It now says to leave the other query
and to join in a later round, unless that one has released (`round.TestHospitalJoinsOnlyOneOfTwoOverlappingQueries`, which failed before). The manual states the case.

**Monthly, pinned and replaced models grow the snapshot.** By [calculation](bug-snapshot-size.md), about 300,000 fit, and the decoder takes 262,144 for one study. The monthly ones of 256 studies need over 90 years,
and each other one takes a quorum's vote. [The manual](../docs/limits.md#size-of-the-state) states the limit, and no rule enforces it.
