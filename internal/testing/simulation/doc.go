// Package simulation runs a whole consortium on one goroutine in virtual time: real validators (package node) and
// workstations (package submission) over a simulated network, clock and disk, with faults drawn from a seed.
//
// It checks safety after every event, and progress whenever no fault is active. A schedule replays exactly: the only
// randomness that it does not control is in ciphertexts, on which no event depends. The product never links it.
//
// # Faults
//
//   - Network: Loss at a rate or of whole message kinds, duplication, delay of up to 4 s, reordering; two-way,
//     one-way and flapping partitions.
//   - Process: Crashes of any set of validators, crash loops, pauses, slow jobs and syncs. A crash loses a random
//     suffix of the unsynced writes, and can fall before a job or between the job and its completion.
//   - Clock: Every clock is off by up to 2 s.
//   - Up to f validators: Twins (two nodes with one key); down or silent; the behaviors of
//     internal/testing/byzantine; proposals that extend a stale block; wiped and rolled-back disks; clocks that are
//     off by up to 1,000 hours.
//   - Workstations: Absence; dropout after the check-in, in the upload, and before or after countersigning; two
//     check-ins; bad shares; a wrong fingerprint; an upload near the deadline; two gateways at once; replays. Half of
//     the honest hospitals have a firewall, which prevents failover.
//   - Governance: One schedule in five adds, removes or re-keys one or two validators, with faults at the epoch
//     boundary. One in five rotates share keys in every round.
//
// With DrawPolicy, budgets run out and votes raise them, hospitals accept late or refuse, agents restart or lose their
// accountant's file, a cohort changes its sample counts, or real updates outgrow the adaptive limits.
//
// With DrawStudies, a quorum creates studies and queries, and changes or ends some. Hospitals join with some of their
// workstations, and leave during rounds. A faulty lead changes its study incessantly and tries to exceed its terms.
// Workstations and light gateways ask for the data of studies that they have not joined.
//
// With DrawStudyChanges, a quorum also replaces or rolls back their models, changes their policies, deletes them, and
// halts the ledger. Hospitals ask to join studies that have ended or are deleted.
//
// A timed fault starts a random delay after a phase or an epoch begins. Faulty validators never become honest.
// Workstations run the product's failover, in most schedules with shorter timeouts so that gateways race.
//
// # Checks
//
//   - A validator appends to its log: All validators hold the same entry at that index.
//   - A contribution is logged: A workstation made it in this round, has no other credit, and no share has been
//     released.
//   - A roster or a result is logged: The agreed time lies within the honest clocks' range. The aggregate and the
//     model are those of the credited plaintexts. An aborted round has released no share, and no round fails.
//   - An accusation or an epoch is logged: The accused is not honest; the validators are those that were approved.
//   - An honest validator votes or times out: The safety state is synced. It signs one block a view, in rising views,
//     and none that competes with a finalized block, also after a wipe.
//   - It acknowledges a delivery: The data is synced, and a shard is that of the sum of the members' masked updates.
//   - It signs a checkpoint or a result: The block or the artifacts are synced, and it has signed no other.
//   - It releases shares: The close is final and synced, more than m hospitals have credits, and it releases one
//     share for each workstation.
//   - It logs: No error, and no honest validator's message is called invalid.
//   - A round is released: Each credited hospital has accepted the policy. A cohort is complete and has its first
//     weights. The noise outside any f hospitals gives round_rho, and the ledger has charged each release.
//   - An agent checks in: Its accountant has charged each of its uploads, and all that the ledger has.
//   - A round of a study opens: It continues that study's model, task and budget. No other study has had two rounds
//     while this one was due, and the round waits no longer than until any study is due. A study has a task exactly
//     while enough hospitals have joined and nothing stops it, and a task has at most one roster.
//   - A study is credited or read: The hospital has joined the current terms with that workstation.
//   - A lead's change is applied: It is within the terms. Exact queries have identical or disjoint cohorts.
//   - A study's terms are logged: Their version counts the applied changes, and t is at most f. A deleted study's files
//     leave every honest validator. A halted round logs nothing until a quorum ends it.
//   - A workstation gets a receipt: It verifies, is in the log, and equals that of any retry.
//   - Each second: The stores and the event rate are bounded. While no timed fault is active, no phase lasts over 60
//     s.
//   - A firewalled workstation has finished: Its own validator proves the credit or its absence for every round.
//   - A quorum of correct validators is connected, from 10 s after any fault of theirs: The round stays within the
//     close bound, and each ordered step and the wait of the shares within its term.
//   - A round ends that had such a quorum throughout: Each live workstation of each hospital in it is credited.
//   - The end: Every honest validator serves the same checkpoint, the whole log and the retained artifacts, and has
//     deleted the shares and shards of ended rounds. In a sweep, package audit accepts the log.
package simulation
