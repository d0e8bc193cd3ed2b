# Contradictions in the manual

A model read the requirements and the manual of 472dff7, and listed 21 places where a page was weaker than the requirements or contradicted another.
Where the promise was the right one, the product changed. A page changed only where it was wrong, or where no protocol can keep the promise.

## The product changed

| Contradiction | Outcome |
|---|---|
| The longest round fits its period only with the new `submit_timeout` | [The upgrade lowers the former default](bug-upgrade-keeps-a-long-submit-timeout.md) |
| A revoked key gets nothing from the next round on, but a halt refuses revocations | [A halt accepts them](bug-halt-refuses-revocations.md) |
| No vote accepts a policy for a hospital, but one for `noise_ratio=0` became `exact` | [Each hospital accepts it itself](bug-upgrade-accepted-exact-for-all.md) |
| Training pauses when the budget is spent, but rounds aborted instead if the agents' ran out first | [The ledger counts those uploads](bug-ledger-missed-the-agents-budgets.md) |
| `/healthz` decides on a restart, but a large state failed it in each round | [That state no longer stalls the event loop](bug-large-state-stalls-the-event-loop.md) |
| `/readyz` means "caught up", but does not cover the log | Its body [says so](bug-doctor-gave-wrong-advice.md) while the log is fetched. It stays 200, because the validator can serve workstations |
| A validator needs 2 GB of disk, but `doctor` warned below 10 GiB | [The threshold follows the disk's size](bug-doctor-gave-wrong-advice.md) |
| A hang costs one round, but not in a `receive_tasks` loop | [That loop is restarted too](bug-hangs-that-no-watcher-ended.md) |
| `study leave` ends access to the models | [An evaluation no longer serves them](bug-evaluation-serves-a-left-study.md). Every validator must hold them to compute the next one, which the page now says beside the command |
| A punctual workstation is credited, but not on a slow local network | A quorum can approve that network's rate. The finance page names that condition, and the guarantee that a round needs a roster |

## A page changed

| Contradiction | Outcome | Why not the product |
|---|---|---|
| "All promises hold" against 19, but under `exact` one hospital can subtract two rounds | The table says which policies promise privacy across rounds | Exact sums over two sets determine their difference. `cohort` and `differential` are the remedies, and founders must choose a policy |
| 20 hospitals can unmask an update, but in a study 2 | The README says so, and that members count | A study of three hospitals cannot hide a sum from two of them. `study join` prints the limit |
| The aggregate is the sum of the finalized contributions, but some rounds have none, and updates are clipped | The guarantee and SECURITY.md say both | Releasing an aborted round would expose updates. The sum is exact for what the workstations have signed |
| Safety holds "whatever the timing" against the keys of ended epochs | The adversary holds only those of epochs whose end the node knows | A node that is cut off cannot tell its epoch from an ended one, as docs/trust.md shows |
| Workstations of a failed validator keep their credit without a standby | The changelog and the finance page name the conditions | A workstation that a firewall confines to a dead gateway reaches nobody |
| Receipts never change in an upgrade, but need renewal, and earlier proofs are `incomplete` | The page separates the upgrade from a change of validators | Old keys could sign the same bytes today. A proof is `incomplete` only for an outcome that it states and does not prove |
| A quota may be 1,024, but above about 540 it is refused | The limits name both | The second limit keeps the rounding error below 1% |
| A member needs 10 Mbit/s, but its bound is then 170 s | The member's page and the close bound state that cost | A shorter bound would cost that member's punctual updates their credit. A quorum approves the rate |

## Nothing changed

| Contradiction | Why |
|---|---|
| Progress with 2f+1 = 39 validators, but the quorum is 40 | With 60 validators, two sets of 39 share only 18, who may all lie. The quorum is 2f+1 whenever n = 3f+1 |
| A round closes every 10 minutes, but not on an idle ledger, beside other studies, or in a lost recovery | An idle round has no update to sum, and studies share the ledger by their terms. A shorter recovery timeout would fail rounds on slow links, with their privacy budget spent. A pause ends such a round |
| Rounds close within a stated bound, but floods, late failures, overload and open bugs exceed it | docs/guarantees.md states the bound for floods and late failures. The rest are bugs, and docs/known-issues.md lists those that are still open |
