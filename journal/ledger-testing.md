# Testing the ledger

**Problem.** The seeded simulation passed on its first run, which proves nothing until it is shown to fail.

Each change below was planted with `go test -overlay`, one at a time.

| Planted change | Where | Caught by |
|---|---|---|
| Quorum 2f+1 | `identity.GetQuorum` | `TestSplitStallsAndResumes` and two certificate tests |
| Vote before the sync | `send` for `sendSigned` in `Replica.CastVote` | The message check in the cluster tests |
| No lock check | The first case of `Rules.checkLock` is always true | `TestSignVote`, `TestNoVoteBelowTheLock` |
| Floor V, not V+2 | `Rules.FinishRecovery` | `TestRestartFloor`, `TestSimulation` |
| Commit over skipped views | `Header.CommitsParent` | `TestCommitNeedsConsecutiveViews` |
| Payloads not synced with the vote | `storeVotedBlock` | The message check in the cluster tests |
| Signature deferred for any sender | `planValidation` | `TestForgedAuthorIsRejectedUnderLoad` |
| Signature required in block sync | `planValidation` | `TestCatchUpOverAWrongSignature` |

Random schedules did not find the missing lock check or the wrong commit rule: Twins run honest code, and rarely reach
those cases. The directed tests are needed. Two runs of 2,430 schedules (600 each at 4, 5, 7 and 10 validators, 30 at 60;
first seeds 1000 and 5000) had no failure.

**A second model review** of the rules against Jolteon's safety argument found no fork and no false accusation. It added two
directed tests of the whole ledger, and checked each by planting. `TestCertificateAfterASkippedViewFinalizesNothing` fails
for a commit over skipped views, in `CommitsParent` or in block sync alone, which the tests of package safety miss.
`TestWipedVoterDoesNotVoteTwice` fails for no floor and for floor V+1. The review also found three defects:

| Finding | Fix |
|---|---|
| An offender that accused itself in a far future view was never accused again in that epoch | An accusation covers views only up to the current one |
| A kept proposal could hold unverified certificates of 262,144 signers each | At most n signers, verified or not |
| A peer could keep 64 forged certificates, each costing a batch and 40 single verifications, ahead of every timer and sync | 4 pending messages, and a ban of 1 s after an invalid one |

The third comes from reading the code; the flood was not measured. Well-formed messages still have no CPU quota.

**One wrong test.** The first `FuzzHandleMessage` gave a fresh cluster the messages of another run with the same keys and
required a commit. It failed: those certificates name blocks that nobody in the fresh cluster holds, which takes a whole
quorum that signs twice. The replacement keeps that delivery and requires no panic, and requires the commit in the run
that the messages come from. It is slow, 3,254 inputs in 45 s on a busy machine, because each input runs two clusters.
