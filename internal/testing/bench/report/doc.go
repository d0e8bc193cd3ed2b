// Package report merges the records of a run's machines, checks them against the scenario and writes the output
// directory: genesis file, validator keys, logs, aggregates, history and figures.
//
// # Files
//
//   - genesis.json, validator_keys.txt: The genesis file, and each validator's signed-note verifier key.
//   - validators/INDEX/: checkpoint, entries.jsonl and aggregate-ROUND.bin, from the public API of each validator
//     that is up at the end and never lied.
//   - history.jsonl: Each workstation's outcome in each round, with entry, proof, ready_at, checked_in_at,
//     masked_at and verified_at if it is finalized, and
//     otherwise with settled_outcome behind a firewall. In the last round, each hospital's first
//     workstation with a receipt also has model_verified_at.
//   - report.json: value_bits (the most, from 2 to 11, that keep each update within its norm budget), the machines,
//     the commit, each fault's period and action counts, and rounds.
//   - logs/: The validators' logs, and the workstations' failed attempts.
//
// With studies, a line of the history also has study and model_digest, and only entered rounds have one. The report
// gains first_round and studies, and each round its study. There are further files:
//
//   - validators/INDEX/model-ROUND.safetensors: The model after each release with differential privacy.
//   - statements/: The output of "fedledger audit statement --study", by hospital and by workstation.
//   - probes.jsonl: Each record.Probe. After the last round, the auditor, each member and two workstations of each
//     hospital ask their own gateway and another hospital's validator for each study's data.
//   - member_files.json: The paths that each member's data directory has had after any round.
//
// Times come from the validators' own statistics. An interval starts at the earliest time on any validator, so a
// restarted validator's replay cannot shorten it. If every validator has a fault in a round, the recovered ones count
// as healthy.
//
// # Fields of a round
//
//   - faulty_validators: Those with a fault between the round's opening and its result.
//   - check_in_s: Opening to roster, minus the time from the last finalized check-in to the deadline. Round 1 opens
//     when the workstations start.
//   - ingest_s: The latest ready_at to the latest verified_at of workstations without a fault. ready_at is the
//     roster's time plus the arrival delay, so the runner's own queues count.
//   - close_s: The upload deadline, or the last receipt if nobody is missing, until the last healthy validator serves
//     the certified result, aggregate and model.
//   - round_s: The sum of the three. A receipt after the deadline lengthens both ingest_s and close_s.
//   - net_round_s: round_s with the time that ingest_s and close_s share counted once.
//   - tail_s: From the start of close_s until each healthy hospital's gateway holds the next model and, in the last
//     round, model_download_s has ended.
//   - median_round_s: The same with the median hospital's latest receipt, and the median validator's close.
//   - steal_s: For each of machines, the time in which its cores waited for the hypervisor.
//   - unfinished_validators: Healthy ones that never served the result. The times leave them out, and the run fails.
//   - unresponsive_s: The longest time in which each external validator without a fault in the scenario did not
//     answer. It counts as healthy, unless that lasts to the end.
//   - model_download_s: In the last round, if it is published: from the end of close_s until one credited workstation
//     of each healthy hospital has verified the next model. Each starts once its machine's healthy validators serve
//     the result; its gateway may have started earlier. It is 0 in other rounds.
//   - cycle_s: In that round, round_s plus model_download_s.
//   - hospitals_without_model: Healthy ones with a receipt and without the next model. There is then no cycle_s, and
//     the run fails unless the hospital has a verdict or a later fault.
//   - standby_model_s, max_standby_rss_bytes: The longest time from the result until a standby without a fault holds
//     the next model; the peak memory of one.
//   - receipt_p50_s, receipt_p99_s: ready_at to verified_at.
//   - mask_layer_count, overlaps_investigation: 1 or 2; the previous round was investigated during this one.
//   - investigation_s: From this round's result until each healthy validator has its verdicts. "settings":
//     {"mask_layer_count": 2, "investigation_interval": 1} investigates every round.
//   - timeline, hospitals: The earliest, median and latest time of each event on healthy validators, from the
//     opening; those times for each hospital, members included.
//   - phases: When half, 90% and all of the hospitals reached each event, and how long their cores, links and disks
//     were in use since their previous event, from samples every 100 ms. See Phase and Utilization.
//   - waits: For each step, the longest wait that a healthy validator reports, and the hospital that caused it.
//   - max_validator_cpu_s, runner_cpu_s, total_cpu_s: A validator's work counts toward a round until it serves the
//     result. The total includes the runner, but not partition proxies.
//   - max_validator_rss_bytes, max_runner_rss_bytes: The kernel's peak for the round.
//   - peak_memory_bytes: The largest sum over one machine's runner and validators, sampled every 200 ms.
//   - max_validator_descriptor_count, max_runner_descriptor_count, max_validator_disk_bytes: At the end of the round.
//   - max_egress_bytes: The most that one validator, with its standby, sent to its peers until it served the result
//     or executed the next roster.
//   - batch_count, ordered_bytes, recovery_message_count, view_change_count: As the validators count them.
package report
