# A commit in four network delays

## Problem

At a round trip of 40 ms, each sequential message costs a round 20 ms. A commit took six: payload, proposal, vote, empty child,
vote and certificate, with five syncs. A round has five commits in series, and a payload that just misses a block waits for the next.

| Phase | Sequential messages |
|---|---|
| Check-in | Group, acknowledgement, **certificate**, **roster notices**, checkpoint signatures |
| Ingest | Shard, acknowledgement, **certificate**, checkpoint signatures |
| Close | **Dropout notices**, **recovery messages**, **result votes**, checkpoint signatures |

Bold steps are commits. With the full model, that of the recovery messages runs beside the unmasking, and grants and stripes add messages.

## What each change gains

`node.TestRoundTakesFewSequentialNetworkDelays` runs 12 rounds of 10 validators with a tiny model in virtual time. A message takes 20 ms, and a
sync or any other job 1 ms. The figures are means in units of 20 ms, each row after those above it. None is a `round_s` on machines.

| Change | Check-in | Ingest | Close | Gain |
|---|---|---|---|---|
| Before | 16.8 | 10.7 | 21.5 | |
| Votes are broadcast, and all vote for the empty child without a proposal | 15.3 | 9.3 | 20.5 | 78 ms |
| The leader holds notices and result votes for up to 50 ms, until it has q | 13.2 | 9.3 | 16.2 | 128 ms |
| It holds recovery messages too | 13.0 | 9.3 | 15.1 | 26 ms |
| With `round_period` 0, notices are ordered in advance, and the last check-in seals the roster | 9.5 | 9.3 | 15.6 | 60 ms |

**Wrong guess:** that the first change alone would save two delays a commit. Blocks with payloads are now three delays apart instead of two,
and the leader proposed its own notice one delay before the others arrived. The last change gains nothing if a workstation is absent,
and it makes the roster's agreed time that of the first finalized check-in.

The implicit block needed no change of the safety rules. It costs n votes for each validator and view instead of one, and saves the leader two
of its three broadcasts of a certificate.

| Option that lost, on paper | Reason |
|---|---|
| A separate commit vote, as in PBFT | Half a delay less for each of two commits, but a second kind of proof beside the stored ones |
| Proposals before the parent's certificate | One delay less for the same two, but a proposal is the leader's vote, so the safety rules would change |
| Checkpoint signatures inside the second vote | A receipt would no longer mean that q validators have finalized it |
| Sealing a complete roster without any notice | Rounds that abort at the roster would never advance the agreed time |

## What went wrong

- **Selective votes** let one validator form a certificate without voting, and the others then lacked its vote. It now announces that certificate.
- **That announcement was first an ordinary status.** Peers that were a view further answered it with their certificates, which is 160 kB for each view to a weak validator.
- **An implicit view never ended** once exactly q validators restarted after voting in it, because none counted its own stored vote. The upgrade
  fixtures found it, and the ledger's own tests did not. A change of the term now ends such a view.
- **The timeout's backoff fell too early,** since the commit of an empty block takes one step. It now needs a commit of payloads.
- **A model review** found that f validators could stall the ledger if each honest validator has two slow paths. The fault was older. Terms
  that end before a commit raised none of the limits that ended them; now they raise all.

## A weak leader

A slow leader now delays one step of a commit instead of three, and stayed below the old allowance of 10 round trips. That is now 5, and
a leader whose own ping takes two thirds of it is suspected at once. In `TestWeakValidatorGetsABurstOnceAndDelaysNobody`, a leader with 25 Mbit/s among 300
makes the first burst of 4.6 MB take 0.78 s. It is replaced meanwhile, and later bursts take 0.25 s, as with a weak follower.

A suspicion lasts for the whole term. On 60 machines at 100 Mbit/s, those of single validators added up to about two changes of a healthy leader in a round.

## The mutation tests of the coalition

Their pinned seeds stopped failing with each change of the timing, and only 1 in 70 to 1,000 random schedules fails. `GenerateBurstSchedule` fixes
the tactics: with the three bugs, 4 of 18, 5 of 12 and 2 of 18 seeds failed. After the change of the fetches, the searches took 1, 21 and 8 seeds. `make test-mutations` searches up to 100 seeds for the first, and requires that it passes
without the bug. The second bug now also disables the check for slow commits, which otherwise replaces the censor too.
