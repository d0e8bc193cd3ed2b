// Package ledger orders payloads among the validators and hands finalized blocks to the application.
//
// It drives packages consensus and mempool on the event loop of a host.Host. It starts no goroutine, takes no lock and
// reads no clock of its own, so a seeded simulation replays it exactly. A signature leaves only after the safety state
// is synced, and a block is executed only after it, its payloads and its commit proof are. docs/ledger.md has the rest.
//
// # Suspicion of the leader
//
// A validator with pending work suspects the leader in each of these cases, after the given time.
//
//   - The leader is not heard from, or took no part in its own election: T/2.
//   - There is no new proposal or certificate: T.
//   - There is no commit: 4T.
//   - A valid payload is in no certified block: 4T, and 2T into the term.
//   - Payloads wait for their commit longer than 5R, or 300 ms if that is more: 1.6 s of such excess.
//   - The leader's answer to a ping takes two thirds of that time: At once.
//   - The leader's block breaks a voting rule, repeats a payload or exceeds a quota, or its equivocation is
//     finalized: At once.
//
// R is the q-th smallest time of a ping plus two of that peer's syncs. T is 2.5R, at least 400 ms, and longer on an
// overloaded machine. An unanswered ping counts with its age, so T follows any speed of links and disks, and falls
// with the first answers after an outage. Its minimum doubles after f+1 terms without a commit, until a commit is
// fast again.
//
// A view that cannot end in a quorum certificate ends in a timeout certificate. Validators time out when the leader
// does, when f+1 others do, or when they cannot vote for the leader's proposal. A timeout carries its sender's vote.
//
// # Payloads
//
// A payload that is ordered before its round has no effect and is not charged, so validators agree on each quota
// across restarts. A payload of the next round is kept only if its author sent it. An invalid body, or a wrong
// signature from the author itself, counts as an invalid message of its sender.
//
// The digest excludes the signature, so validators may hold different signatures of one payload, and the application
// gets them zeroed. A faulty leader, or one that started from a snapshot, may order a payload twice.
//
// Two signed proposals or votes of one view are evidence of equivocation. Validators that see both take turns to
// submit it, for each offender once in a round.
//
//   - Payload body: 4 MiB.
//   - Block: 4,096 payloads, 8 MiB.
//   - One quota: 384 payloads, or until 12 MiB are reached.
//   - Pending payloads from one peer: One quota of its own, and one that it relays.
//   - Finalized payloads in a round: One quota for each author, and one for all payloads of the ended round.
package ledger
