# A model review of the vote rule, mask layers, limits, members and changed tests

A model that wrote none of this code read it for forks, lost or forged records, wrong sums, exposed updates, false convictions
and stalls. It compared each changed fault test with its predecessor, and ran most of them with their mechanism removed.

## Faults

| Fault | Cause | Test that failed first |
|---|---|---|
| A guilty hospital could make the log unverifiable for good, and so end all statements | It revoked or rekeyed its workstation in the investigated round. The auditor replaced the whole record, and with it the credit that supports the verdict | `TestVerdictIsValidAfterTheGuiltyHospitalChangesItsWorkstation` |
| With one kept or tied tensor, such as BatchNorm's counter, no tensor was clipped by itself | That tensor's limit is 0, and 0/0 made the threshold infinite. The final check of the budget then scaled the whole update, which hid it: a step of 0.6 became 0.28 | `TestOnlyTheLargestTensorIsClippedUnlessTheLimitIsFixed`, with a counter |
| One flipped bit convicted an honest hospital | The layers' storage was zeroed by `Mask`, and the masks were added to it only during the upload. A bit that flipped in between entered the layer and the masked update alike, so the self-check passed | `TestBitThatFlipsBeforeTheUploadConvictsNobody` |

The last gap was in plain view, because every test adversary injected its garbage through it. Two fixes were considered:

| Option | Result |
|---|---|
| Zero each chunk just before its masks | The flip is harmless, but a flip in the update stays undetected, and the demo and the runner need a client of their own to falsify a commitment |
| Take the checksum with the norm check, and add only the new masks to the update | Chosen. Either flip costs that round's credit. An adversary changes the update and the layer together, which no single fault does |

The client now refuses to prove an oversized update, so the adversaries with an invalid proof corrupt a byte of a valid one. Package
`layerproof` still tests the true proof of an oversized update. Still undetected: a flip in the few kilobytes of derived mask keys,
or during their expansion. That would take a second expansion.

## Changed tests

| Test | Finding |
|---|---|
| `TestFaultyClaimantsCannotLengthenTheFetchTimeout` | **Could not fail:** only the transfer time doubles now, and its request had 0 bytes. Restored |
| `TestPoolIsBoundedAndDrains` | Its bound had doubled with the accounts. It is now exact for each account, and detects 1 MiB more |
| Python's `check_round` | Trusted the recorded factors after round 1. It now derives the levels that any quorum's reports allow. The examples are hardly clipped, so it mostly checks the limit |
| `TestUnevenSitesNeedAtMostFifteenPercentMoreRounds` | 2% is restored at the default size, which has 1.5%, and 13.6% without headroom. The full size keeps 5% |
| The second computation of a commitment | Had no test, and has one now |
| `TestFaultyVotersCannotDeposeHonestLeadersWithoutEnd` | Kept. One term ends in the second window at either latency, and 10 and 102 without the doubling. The limit of f+1 follows from the argument |
| `TestWipedVoterDoesNotVoteTwice`, `TestCatchingUpDoesNotOverloadTheDownlink` | As strict. They fail with a floor that is one lower, and without the halving or the doubling |
| `TestSnapshotIsServedAfterAnUncertifiedUpgrade` | Still detects its mutation |
| `TestUpgradeFromEachStop` | One power loss of protocol 1 needs a fourth validator, because uncertified snapshots are no longer trusted. The manual states that |
| The worst adversary of the close | All 19 attackers still censor the result. The test has one layer, and closes in 147 s of 186 s. One run with two layers took 140 s |
| The simulator's poisoning checks | They require every due verdict and allow no other |
| Differencing, the inflated channel, the demo without noise | The limits on the error are unchanged or stricter. Two expected noise levels follow the new noise |
| The demo's `CompareWithAverage` | Trusts the workstations' factors, so it checks the sum and no longer the clipping |

These fail once their fix is removed: the eviction of clients and the own hospital's share, the spool's limit and its release, root's
files, damaged records and trust, the refusal of a plaintext backup, and the credit of a revoked workstation.

## Read without a finding

- **Vote rule and pacemaker.** The rule only withholds votes. Silent validators can raise the timeout without limit only while no quorum answers.
- **Evidence.** A delivery without evidence looked like a nil dereference, but it waits for finality before any check. A roster that the
  verdicts leave empty aborts, which now has a test.
- **Levels.** Budgets do not depend on levels, so no report can overflow the sum. f hospitals can hold a level at the lowest or highest honest report.
- **Members.** A member's action needs its key of that round, and the records that an action is checked against cover every uniqueness rule.
  Cutting the ring takes half its degree, which exceeds f.
- **Agreed time.** A step back takes more than f wrong clocks, and each consumer of the time tolerates one.

## Open at the time of the review

A light gateway may order any gateway's certificate, once for each subset of its acknowledgements, and a suspended member keeps its quota.
By arithmetic, 540 faulty members with standbys and 16 workstations each can order about 220 MB in a round, ahead of honest payloads.
