# The upgrade from protocol 3

**Problem.** Several fixes change execution, and a few change messages. Stored blocks of protocol 3 must still give the
same entries and snapshots, in whichever phase its validators stopped.

| Option | Result |
|---|---|
| Freeze a third rule set in package `migration` | About 2,000 more lines, nearly all equal to the current ones |
| Keep the payload kinds, and switch the rules at a round's end | The round in progress would continue with shares and masks of two versions, and nothing would stop a notice of protocol 3 from counting in protocol 4 |
| New payload kinds, and rules selected by the snapshot's version | Chosen |

Kinds of protocol 4 start at 64, so the argument of [upgrade-path.md](upgrade-path.md#design) holds unchanged. A round
that protocol 3 opened runs in a second `round.State`, which the node never sees. The node therefore takes no role in it
and releases no share, exactly as for protocols 1 and 2. An open investigation needs the shares that the upgrade deletes, so it
ends as failed, and the next published round is investigated.

**Cost.** The ledger pauses while neither version has a quorum, and a round with check-ins ends as failed with its credits.

**Checks.** The recorder of protocol 2, with a patch, ran against 275925f. Its 12 random chains and its scripted disks cover 91% of
the statements of packages `round`, `investigation` and `governance`. Each stop of the disks is upgraded with and without a power loss.
A stored consortium of real processes has a member, a standby, two mask layers, a sealed segment and an incremental backup.

**A test that passed by its seed.** The new version changed each simulated ledger ID, and `TestHealthyGatewaysCauseNoRemoteUpload`
failed. In that run the validator still answered, truthfully, that it was not ready 255 ms after its start, and the whole round took 373 ms.
The gateway was thus not healthy, and the test was wrong. Its workstations now start after 1 s, and it runs 24 seeds instead of 3.
