// Package scenario defines the benchmark's input file and everything that its seed determines: updates, arrival
// times and workstation faults. It has no clock and no sockets.
//
// # Keys
//
// Unknown keys are errors.
//
//   - name, seed: seed fixes updates, arrival times and which workstations fail. Keys and masks are always random.
//   - hospitals: The workstation count of each hospital.
//   - validator_count: Optional. The hospitals after the first so many are members. A validator fault with such an
//     index applies to the gateway.
//   - parameters, rounds: The model's size, and the number of back-to-back rounds.
//   - check_in_timeout_s, submit_timeout_s: The two deadlines.
//   - arrival: distribution and spread_s, counted from the roster: burst, uniform, or lognormal with median
//     spread_s/4, σ = 1 and a cap at spread_s.
//   - workstation_faults: kind, fraction, and optionally hospitals and rounds. The first fault that selects a
//     workstation applies.
//   - validator_faults: kind, validators (indexes or "leader"), round, phase (check_in, submit, recovery), delay_s,
//     and duration_s unless it lasts to the end.
//   - expect: outcomes: published, aborted or any for each round. Optional max_uncredited: correct workstations
//     behind faulty validators that may lack a receipt. Optional max_validator_mib: bound on the kernel's peak
//     resident size of each validator that is not Byzantine. Optional max_slowdown: bound on the mean round_s of the
//     rounds with a faulty validator, over that of the others.
//   - standby_gateways: Optional. If true, each hospital runs a standby gateway on its side of a partition. A fault
//     applies to it only if standbys, beside or in place of validators, lists its hospital.
//   - links: Optional list of mbit_s, delay_s, queue_s and optionally hospitals; the first that selects a hospital
//     applies. Data passes the links of both hospitals, so a delay_s of 0.01 makes a round trip of 40 ms.
//   - firewall: Optional: drop or refuse. Workstations reach only their own hospital, and one without a receipt asks
//     it for the outcome after the round.
//   - settings: Optional overrides of the ledger's settings, such as {"round_period": "1m", "max_batch_size": 1}.
//   - studies: Optional, in place of rounds and expect.outcomes. See below.
//
// # Studies
//
// The runner creates, joins and pauses the studies, and then resumes them together. A validator fault counts its round
// from there, over all studies. The run ends once each study has its published rounds. It needs one machine, and has no
// workstation_faults, links, firewall or spread of arrivals.
//
//   - name, rounds: rounds is the limit in the terms. "default" is study 0, which stays paused unless it is listed, and
//     takes only these two, offline, dropout_fraction and expect.
//   - hospitals, invited_hospitals: The participants that join, with the lead first, and those that never answer.
//   - workstation_limit: Optional. Each hospital joins with only its first so many workstations.
//   - collusion_limit, parameters: As in the terms, for a model of one tensor.
//   - settings: Optional strings, as for "governance propose study --set". The default is privacy=exact with the
//     scenario's deadlines. Under "differential", state privacy_unit=workstation, clip_norm, round_rho and max_rho.
//     A round_rho of 200 protects nobody, but lets the check detect one missing update.
//   - offline, dropout_fraction: Optional. No workstation runs; that part of them only checks in.
//   - departure: Optional hospital, release and phase (check_in, submit). The hospital leaves in that phase of the
//     round for that release, and the uploads wait until it has.
//   - expect: published, and optionally max_aborted, which leaves out the rounds that end for a governance change.
//
// # Workstation faults
//
//   - offline: Does not check in. Credited: never.
//   - drop_after_masking: Only checks in. Credited: never.
//   - drop_mid_upload: Disconnects after half of its upload. Credited: never.
//   - withhold_bytes: Keeps the last 1% of its upload, with the connection open. Credited: never.
//   - forge_signature: Tries to upload under an unknown TLS key, then uploads and countersigns with a wrong key.
//     Credited: never.
//   - late: Submits once a validator has finalized the close. Credited: never.
//   - drop_after_upload: Disconnects after the last byte. Credited: either.
//   - replay: Also resends its update, and its last six signed requests, to two validators, unchanged and with the
//     current round number. Credited: once.
//   - double_submit: Also submits through the next hospital's gateway, at the same time. Credited: once.
//   - garbage_update: Submits 30-bit values, and is refused with update_bits=15.
//     With two mask layers, by its hospital's index modulo 4, it hides them in
//     both commitments (0) or a random one (2), or sends an invalid proof (1, 3). Credited: once; never with an
//     invalid proof, or after the round of its verdict.
//
// # Validator faults
//
//   - kill, pause: SIGKILL or SIGSTOP, then a restart or SIGCONT.
//   - wipe_disk: kill, and the data directory is deleted.
//   - rollback_disk: kill, and the data directory returns to a copy from the round's start. The validator is paused
//     for that copy.
//   - partition: Bytes between the listed hospitals and the others are held until it ends. Workstations stay on their
//     hospital's side.
//   - silent: Accepts connections, and sends nothing to peers or clients.
//   - equivocate: Signs two proposals, votes and notices. A third of the peers get both, and the rest get one of
//     them.
//   - censor: As leader, omits others' payloads that are large enough to be certificates, and orders notices first.
//   - withhold_data: Sends no shard, shard sum, aggregate or recovery share. Its gateway delivers to a bare quorum,
//     and also offers each batch with a member whose bytes are absent.
//   - corrupt_data: Alters each shard, shard sum and aggregate that it serves. By round, its gateway disperses a
//     wrong sum or a non-codeword, both with valid signatures, or sends f peers wrong bytes.
//   - bad_shares: Orders a recovery message in which two of three shares are wrong.
//   - flood: Floods all other validators on every lane and with three client connections for each of its keys: fetch
//     requests, large deliveries, log and model reads, unread responses. With an even index it also fills its ledger
//     quota with valid payloads. With an odd one it also sends forged payloads and oversized arrays of nulls, and
//     reads nothing from its peers.
//   - upload_flood: Each of its workstations that is on the roster (give them drop_after_masking) uploads to all
//     other gateways. Half withhold the last byte, and the others never countersign.
//   - handshake_flood: Sends each other validator up to 1,000 TLS ClientHellos a second, and holds 1,024 handshakes
//     inside a certificate of 240 KiB. Validators tell sources apart by address, so run it on several machines.
//   - commit_garbage: Its gateway certifies own batches whose root commits to garbage for f validators, which must
//     repair. It needs the acknowledgements of all the others.
//
// A validator that silent or a later fault in this table can target runs inside fedledger-bench, which wraps the
// product's code and alters what it sends. With "leader" as the target, that is every validator. generate never draws
// garbage_update, commit_garbage or a flood.
package scenario
