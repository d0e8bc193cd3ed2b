# Journal

Each file records one design decision: the problem, the options with their numbers, and what failed. An entry describes the
code when it was written; [docs/](../docs) describes it now. The second column names what a later decision has replaced.
Where a decision was revisited, its entry has several parts, and its first paragraph says which still hold.

## Ledger

| Entry | Superseded |
|---|---|
| [Stable leader or rotation](stable-leader-or-rotation.md) | |
| [Leader election and timeouts](leader-election-and-timeouts.md) | The backoff for slow terms, by [pacing.md](pacing.md#view-timeout) |
| [Payload dissemination](payload-dissemination.md) | The limit of 32 digests for awaited certificates, by [second-review-of-epochs-and-stalls.md](second-review-of-epochs-and-stalls.md) |
| [A commit in four network delays](four-delay-commit.md) | |
| [Finality in real processes](finality-in-processes.md) | |
| [The whole validator runs on one event loop](one-event-loop.md) | |
| [Keeping curve25519-voi](signature-library.md) | |
| [Execution that no Go release can change](toolchain-independence.md) | |
| [The upgrade from protocols 1 and 2](upgrade-path.md) | The separate copy of the governance edits, by [product-size.md](product-size.md) |
| [The rules of earlier protocols in live code](frozen-protocols.md) | |
| [The ordered halt](ordered-halt.md) | What the next release must do, by [protocol-6.md](protocol-6.md) |
| [The upgrade from protocol 5](protocol-6.md) | |
| [The upgrade from protocol 3](protocol-4.md) | |
| [A wrong agreed time](wrong-agreed-time.md) | |

## Rounds

| Entry | Superseded |
|---|---|
| [The cost of bursts](cost-of-bursts.md) | |
| [Review of the restored checks](review-of-restored-checks.md) | |
| [Restoring the checks of sealing and uploads](restored-upload-checks.md) | |
| [How short a liar's hold can be](hold-of-a-liar.md) | |
| [A test that hung, and a member's memory](suspicions-of-a-hang-and-of-memory.md) | |
| [Do paused agents cost others their check-in?](trial-of-paused-agents.md) | |
| [Contradictions in the manual](contradictions-in-the-manual.md) | |
| [The manual's procedures as tests](procedures-as-tests.md) | |
| [A wait for the trainer slot ends before it costs a round](trainer-overlap.md) | |
| [The norm test's soundness for every vector](soundness-of-the-norm-test.md) | |
| [Checks that had been loosened, skipped or changed](restored-checks.md) | |
| [The figures of protocol 5](figures-of-protocol-5.md) | |
| [Downloads that still repeat bytes or do not finish](open-download-bugs.md) | |
| [The first round is slower, and `full-size` is slower than the release](slower-first-round.md) | |
| [Relays after the deadline, and after losses](relays-after-the-deadline.md) | |
| [Replacing a batch in transit](replacing-batches.md) | |
| [`foundation-late` on many machines](runs-with-spread-arrivals.md) | |
| [Review of the tests that changed with protocol 6](review-of-tests-changed-for-protocol-6.md) | |
| [Review of the tests that changed with relays, uploads and downloads](review-of-changed-tests.md) | |
| [Wrong model files that still pass](model-files-that-pass.md) | |
| [Simulating deletions, halts and changes of studies](simulating-changes-of-studies.md) | |
| [Access and acceptances that outlast a decision](remaining-access.md) | |
| [Measured error](measured-error.md) | |
| [One due time for a task](task-due-time.md) | |
| [Sealing and delivering batches](sealing-rule.md) | |
| [Relays for slow links](relays.md) | |
| [The close bound and cumulative batches](close-bound.md) | |
| [Deadlines and notices](deadline-notices.md) | The grace period, by [drained-gateways.md](drained-gateways.md) |
| [A phase ends when the gateways are drained](drained-gateways.md) | |
| [An exit from recovery](failed-rounds.md) | The close bound of 24 minutes, by [close-bound.md](close-bound.md); the rule for repeated updates, by [clipping-and-noise.md](clipping-and-noise.md) |
| [Survivors and weights](survivors-and-weights.md) | |
| [Many studies in one state machine](studies.md) | |
| [Auditing and operating studies](auditing-studies.md) | A default cohort, old caches and a rollback's target, by [bug-derived-cohort-gives-tampered.md](bug-derived-cohort-gives-tampered.md), [bug-earlier-cache-gives-tampered.md](bug-earlier-cache-gives-tampered.md) and [bug-rollback-with-a-false-round.md](bug-rollback-with-a-false-round.md) |

## Secure aggregation

| Entry | Superseded |
|---|---|
| [Share escrow: what verifiable sharing costs](share-escrow.md) | HPKE, by [round-cpu.md](round-cpu.md#the-cpu-of-check-in-and-vector-curve-arithmetic-that-lost); the limit on hints, by [check-in-admission.md](check-in-admission.md) |
| [Why punctual workstations missed the roster](check-in-admission.md) | |
| [The neighbor graph and the cost of unmasking](neighbor-graph-and-unmasking.md) | The curve library, by [share-escrow.md](share-escrow.md) and [round-cpu.md](round-cpu.md#the-cpu-of-check-in-and-vector-curve-arithmetic-that-lost) |
| [Validators share the expansion of the masks](shared-unmasking.md) | Sending shard sums to all, by [pacing.md](pacing.md); whole sums, by [column-blocks.md](column-blocks.md) |
| [Closing by blocks of columns, and shards on the disk](column-blocks.md) | |
| [Mask expansion](mask-expansion.md) | |
| [Erasure code, fingerprints and field kernels](erasure-code-kernels.md) | |
| [The hash of updates and shards](bulk-hash.md) | |
| [The connectivity rule](connectivity-rule.md) | |
| [A model's trial of the connectivity rule, tied models and outputs](trial-of-connectivity-models-and-outputs.md) | |
| [A model's trial of the deadlines and the remote chain](trial-of-deadlines.md) | |
| [A model's trial of relays and the close by blocks of columns](trial-of-relays-and-column-blocks.md) | |
| [A model's trial of aggregate downloads, shared kept tensors and the workstation standby](trial-of-downloads-and-storage.md) | |
| [A model's trial of pins, departures and failing tasks](trial-of-pins-departures-and-tasks.md) | |

## Models and investigations

| Entry | Superseded |
|---|---|
| [Encoding float models as integers](model-encoding.md) | The bounds on coordinates and their scale, by [clipping-and-noise.md](clipping-and-noise.md); rounding to nearest, by the same; truncated variances, by [variances-and-update-digests.md](variances-and-update-digests.md) |
| [Clipping and noise](clipping-and-noise.md) | The noise, by [noise-deleted.md](noise-deleted.md); the reports and the rule for levels, by [repeated-rounds.md](repeated-rounds.md) |
| [The default noise on each kind of model](noise-by-model-kind.md) | All, by [noise-deleted.md](noise-deleted.md) |
| [Why the default noise was deleted](noise-deleted.md) | |
| [Privacy policies, a hospital's acceptance, and the cohort](privacy-policies.md) | Which key signs, by [a model's trial of the policies and the dashboard](trial-of-privacy-policies-and-dashboard.md) |
| [Differential privacy, and the rounding lemma](differential-privacy.md) | |
| [The cost of the noise](cost-of-the-noise.md) | |
| [A model's review of differential privacy](review-of-differential-privacy.md) | |
| [A model's trial of the privacy policies and the dashboard](trial-of-privacy-policies-and-dashboard.md) | |
| [Repeated rounds, and public clipping](repeated-rounds.md) | |
| [F32 moments over many decades lose their small entries](bug-f32-moments-lose-small-entries.md) | Fixed for 16,384 elements, by [units-and-digits.md](units-and-digits.md#digits) |
| [Units that follow the roster, and digits for small tensors](units-and-digits.md) | |
| [Queries: one layout, exact sums, noise and small cells](queries.md) | |
| [Two coordinates in one field element](packing.md) | |
| [A model's trial of exact averaging](trial-of-exact-averaging.md) | Two known issues |
| [Two things that validators cannot check](variances-and-update-digests.md) | |
| [Model retention](model-retention.md) | |
| [Evaluating the global model](federated-evaluation.md) | |
| [Model review of the norm test and investigations, before they were built](norm-design-review.md) | |
| [Investigations that needed answers](investigations-with-answers.md) | All, by [mask-layers.md](mask-layers.md) |
| [The sketch kernel](sketch-kernel.md) | |
| [Evidence before the receipt: two mask layers](mask-layers.md) | |

## Workstations

| Entry | Superseded |
|---|---|
| [NVFlare scripts and experiment trackers](nvflare-and-trackers.md) | |
| [The agent with a large model](large-model-agent.md) | |
| [Studies at validators and light gateways](studies-at-gateways.md) | |
| [Studies on the workstation](workstation-studies.md) | |
| [The workstation agent and its trainers](workstation-agent.md) | One message for both Flower APIs, by [library-assumptions.md](library-assumptions.md); tasks for a late trainer, by [trainer-failures-and-real-files.md](trainer-failures-and-real-files.md) |
| [Failures of trainers, unedited apps and real files](trainer-failures-and-real-files.md) | |
| [A trainer's views, signals and processes, and a model's ties, dtypes and shards](trainer-views-signals-and-ties.md) | |
| [Failover](failover.md) | The standby that followed the ledger, by [light-gateway.md](light-gateway.md); a chain for each remote hospital, by [remote-chain.md](remote-chain.md) |
| [One remote chain for each validator](remote-chain.md) | The order by link rates, by [silent-validators.md](silent-validators.md) |
| [A round with a third of the validators silent](silent-validators.md) | |
| [A workstation as the standby](workstation-standby.md) | |
| [Split batches of a heavy hospital](split-batches.md) | |
| [When a model is downloaded a second time](model-downloads.md) | The hold of 30 s, by [bug-long-catch-up-repeats-downloads.md](bug-long-catch-up-repeats-downloads.md) |
| [The aggregate in place of the model](aggregate-downloads.md) | |
| [The light gateway](light-gateway.md) | Its own sessions, by [one-session-type.md](one-session-type.md) |
| [Member hospitals](member-hospitals.md) | |
| [One pool of memory for all members](member-memory.md) | |
| [The workstation's CPU from trained model to receipt](workstation-masking-cost.md) | Recognizing a repeat, by [clipping-and-noise.md](clipping-and-noise.md) |

## Governance and trust

| Entry | Superseded |
|---|---|
| [Governance: actions, replay and idle rounds](governance.md) | The wait of `approve`, by [quotas-and-approvals.md](quotas-and-approvals.md); the idle timeout after a check-in, by [deadline-notices.md](deadline-notices.md#what-faulty-hospitals-could-do-to-a-deadline); the forms of a list, by [hospital-setup.md](hospital-setup.md) |
| [Changing the validators](changing-validators.md) | The default backup, by [lost-ledger.md](lost-ledger.md) and [storage-damage.md](storage-damage.md); starting from the founding file, by [ended-epochs.md](ended-epochs.md) |
| [Sample quotas, approvals and key possession](quotas-and-approvals.md) | Inherited bounds, by [clipping-and-noise.md](clipping-and-noise.md) |
| [Keys of ended epochs, and rewritten logs](ended-epochs.md) | |
| [A lost ledger does not begin again](lost-ledger.md) | |
| [Verifying the log offline](offline-audit.md) | |
| [Random governance histories](random-governance-histories.md) | |
| [Outside witnesses, and what auditors lacked](outside-witnesses.md) | |

## Network, storage and operation

| Entry | Superseded |
|---|---|
| [The release archive, Kubernetes and age plugins](release-and-deployment.md) | |
| [CBOR frames on upgraded HTTP, not Protocol Buffers over gRPC](transport-encoding.md) | |
| [Links between validators: acknowledge, and dial before closing](peer-links.md) | The delay of heartbeats, by [round-cpu.md](round-cpu.md) |
| [Pacing and rate control](pacing.md) | |
| [Keeping slow links full during the uploads](full-links.md) | |
| [Fetching and dispersing](fetching.md) | |
| [The time of the close](close-critical-path.md) | |
| [Budgets against floods by members](flood-budgets.md) | |
| [Storage: Pebble for records, files for blobs](storage.md) | Tolerating a silent rollback, by [storage-damage.md](storage-damage.md) |
| [Damaged storage: batch markers, a view and quarantine](storage-damage.md) | Fetching the whole log again, by [log-segments.md](log-segments.md) |
| [The log as immutable segments](log-segments.md) | |
| [Faults of the host: name servers, descriptors and file owners](host-faults.md) | |
| [A gateway's memory](update-spool.md) | Reading each spooled update back, by [update-cpu.md](update-cpu.md) |
| [The processor time of one update](update-cpu.md) | |
| [Invitations, encrypted keys and supplied files](hospital-setup.md) | |
| [The dashboard and the metrics](dashboard-and-metrics.md) | |

## Measurements and the demo

| Entry | Superseded |
|---|---|
| [Baseline](baseline.md) | |
| [`cycle_s`, and a baseline for large models](cycle-baseline.md) | |
| [`foundation` at full size](foundation-runs.md) | |
| [600 hospitals and 24,000 workstations](six-hundred-hospitals.md) | |
| [Where the time goes](where-the-time-goes.md) | |
| [Validators that stay behind](late-validators.md) | |
| [Why unmasking cannot do less](unmasking-bound.md) | |
| [The scenario runner](scenario-runner.md) | Six batches a round, by [sealing-rule.md](sealing-rule.md); all updates in memory, by [update-spool.md](update-spool.md) |
| [Studies on real processes](study-runs.md) | |
| [The processor time of a round with a small model](round-cpu.md) | Raw system calls and the idle flush, by [update-cpu.md](update-cpu.md) |
| [`full-count` had become a third slower than the last release](regression-of-full-count.md) | |
| [Protocol 2 against the release on one machine](one-machine-runs.md) | The figures of fa33e7c, by its own runs of ff063b4 |
| [Protocol 2 on 60 machines](sixty-machine-runs.md) | |
| [One SSE instruction made Zen 3 three times slower](sse-transitions.md) | |
| [Comparing with Flower's SecAgg+](flower-comparison.md) | |
| [Timing the commands](command-timings.md) | The forms of a list, by [hospital-setup.md](hospital-setup.md); killing a process group, by [trainer-failures-and-real-files.md](trainer-failures-and-real-files.md) |
| [Timings on an overloaded machine](timings-under-load.md) | |
| [The demo's learning task](synthetic-task.md) | The bound and the accuracies, by [clipping-and-noise.md](clipping-and-noise.md) |
| [The demo's deadlines](demo-deadlines.md) | |

## Tests, reviews and structure

| Entry | Superseded |
|---|---|
| [Background reading: BFT ledgers, secure aggregation and their interaction](background-reading.md) | |
| [Deterministic simulation](simulation.md) | |
| [Simulating privacy policies and studies](simulating-studies.md) | |
| [Testing the ledger](ledger-testing.md) | The lack of a CPU quota, by [flood-budgets.md](flood-budgets.md) |
| [The independent promise check](promise-check.md) | The unexplained losses of credit, by [overload-after-outages.md](overload-after-outages.md) |
| [Credit that was lost after outages](overload-after-outages.md) | |
| [Overload must not feed itself](overload-feedback.md) | |
| [Model review of the round's code](review-findings.md) | Repair and the close bound, by [close-bound.md](close-bound.md); unlimited requests, by [flood-budgets.md](flood-budgets.md); delayed batches, by [deadline-notices.md](deadline-notices.md#what-faulty-hospitals-could-do-to-a-deadline) |
| [A second model review of ended epochs and stalled phases](second-review-of-epochs-and-stalls.md) | |
| [A model review of chains, standbys, share encryption, pacing and studies](review-of-the-final-protocol.md) | |
| [A model review of studies and queries](review-of-studies.md) | |
| [A model's trial of queries](trial-of-queries.md) | |
| [A model's trial of studies and the tools](trial-of-studies-and-tools.md) | |
| [A model's trial of the last rules of protocol 5](trial-of-the-last-rules.md) | |
| [A model's trial of studies, queries and the halt under faults](trial-of-studies-under-faults.md) | |
| [A model review of governance, operators, invitations, spooling and witnesses](review-of-operator-paths.md) | |
| [A model review of noise, votes, unmasking and replaced tests](review-of-noise-and-replaced-tests.md) | |
| [A model review of backoff, readiness and early repair](review-of-backoff-and-early-repair.md) | |
| [A model review of the vote rule, mask layers, limits, members and changed tests](review-of-layers-limits-and-members.md) | |
| [A model review of the commit path, fetches, stripes and pacing](review-of-the-critical-path.md) | |
| [Suspicions about governance that break no promise](governance-suspicions.md) | |
| [The size of the product](product-size.md) | |
| [Shortening the manual](manual.md) | |
| [One session type for validators and light gateways](one-session-type.md) | |
| [What the code assumes about its libraries](library-assumptions.md) | Separate test hosts, by [index-types-and-test-hosts.md](index-types-and-test-hosts.md); unbounded decoding and handshakes, by [flood-budgets.md](flood-budgets.md); idle memory, by [update-spool.md](update-spool.md); the seed of `LocalDpMod`, by [trainer-failures-and-real-files.md](trainer-failures-and-real-files.md) |
| [Index types, one virtual clock and one client](index-types-and-test-hosts.md) | `store.Memory` in the product, by [review-of-operator-paths.md](review-of-operator-paths.md) |
| [The time of the tests](test-time.md) | The order of the race detector's runs, by [tests-in-virtual-time.md](tests-in-virtual-time.md) |
| [Tests that failed by chance](tests-in-virtual-time.md) | |
| [The cost of a million schedules](simulator-cost.md) | |
| [Liars that coordinate](coalition.md) | |
| [Schedules and scenarios on the final protocol](final-check.md) | |
| [Scripted runs with real agents and power cuts](scripted-fault-runs.md) | |
| [200,000 schedules, and 20,000 on protocol 5](final-sweep.md) | |
| [The reproductions of earlier faults on protocol 5](earlier-reproductions.md) | |
| [Final runs on 60 machines](final-runs.md) | |
| [Runs of protocol 4 on one machine](protocol-4-runs.md) | |
| [Runs of protocol 5 on one machine](protocol-5-runs.md) | |
| [The final runs of protocol 5](protocol-5-final-runs.md) | |
| [Review of four loosened tests](review-of-loosened-tests.md) | |
| [Review of the tests that changed with studies](review-of-tests-changed-for-studies.md) | |
| [Review of the changed pacing test and promise checks](review-of-pacing-and-promise-checks.md) | |
| [Review of the last changes](review-of-the-last-changes.md) | |
| [Observations that no run had explained](unexplained-observations.md) | |

## Bugs

Each file says who found the bug, how it showed, its cause, its fix and its test.

| Entry | Superseded |
|---|---|
| [Open: one late restart with an approved local rate costs credit](bug-restart-with-an-approved-local-rate.md) | |
| [A browser test failed when its poll met the page's reload](bug-browser-test-polled-during-a-reload.md) | |
| [A short restart strands uploads at other gateways](bug-short-restart-strands-remote-uploads.md) | |
| [A restarted member got no new bound](bug-restarted-member-gets-no-new-bound.md) | |
| [Restarts set back the grace period](bug-restarts-set-back-the-grace-period.md) | |
| [`workstation status` omitted refusals](bug-status-omits-refusals.md) | |
| [The upload queue cost workstations on separate slow links their credit](bug-queue-starves-separate-slow-links.md) | |
| [Concurrent first incremental backups collided](bug-concurrent-backups-collide.md) | |
| [A resumed study was called aborting, and a wait for an answer ended at a restart](bug-pause-and-restart-in-reports.md) | |
| [A wiped gateway sent the workstations of later enrollments to other hospitals](bug-wiped-gateway-rejects-later-keys.md) | |
| [Shards kept a returning validator from its model](bug-shards-starve-the-model.md) | |
| [One false announcement postponed the repairs that the decoding needed](bug-false-announcement-postpones-repairs.md) | |
| [A wiped validator fetched blocks and a snapshot at once](bug-blocks-and-snapshot-at-once.md) | |
| [A restart forgot the extended bound](bug-restart-forgets-the-extended-bound.md) | |
| [A restarted gateway was drained before its workstation checked in again](bug-restarted-gateway-drains-before-a-check-in.md) | |
| [The checkers' bounds had grown with the product's](bug-loosened-bounds-of-the-checkers.md) | |
| [`doctor` missed a study's lost model between its rounds](bug-doctor-misses-a-lost-model-between-rounds.md) | |
| [A command that exits slowly lost its credit](bug-slow-exit-costs-credit.md) | |
| [Open: a flooder cuts off a validator on 2 Mbit/s](bug-flooder-cuts-off-a-slow-validator.md) | |
| [A repetition offered a task whose deadline had passed](bug-repetition-offered-a-task-without-time.md) | |
| [An error of a signal handler could leave a trainer deadlocked](bug-handler-error-left-a-lock-held.md) | |
| [Partly open: a first start did not know the hospital's standby](bug-first-start-did-not-know-the-standby.md) | |
| [A download that outlasted `retained_rounds` never finished](bug-download-outlasts-the-retention.md) | |
| [`propose terms` was refused once a participant had left the consortium](bug-terms-name-a-removed-hospital.md) | |
| [A lower collusion limit voided the decline of a query](bug-lower-limit-voids-a-decline.md) | |
| [A halt or a pause used up the wait of a query](bug-halt-uses-up-the-wait-of-a-query.md) | |
| [Incremental backups never deleted kept tensors](bug-backups-keep-unused-tensors.md) | |
| [Hung disks and a slow remote upload were blamed on an uninvolved hospital](bug-waits-blamed-the-wrong-hospital.md) | |
| [Summary rows counted as patients](bug-summary-rows-counted-as-patients.md) | |
| [A gateway waited for a slow hospital that sent nothing](bug-wait-for-a-hospital-that-sends-nothing.md) | |
| [An upload flood held the close at honest gateways](bug-upload-flood-holds-honest-gateways.md) | |
| [A replacement delayed the failover from invalid shards](bug-replacement-delays-the-failover.md) | |
| [A request in the last seconds was late beside a failed validator](bug-last-second-request-beside-a-failed-validator.md) | |
| [An upgraded consortium kept a `submit_timeout` that exceeds its period](bug-upgrade-keeps-a-long-submit-timeout.md) | |
| [A halt refused revocations](bug-halt-refuses-revocations.md) | |
| [An evaluation served the model of a study that the hospital had left](bug-evaluation-serves-a-left-study.md) | |
| [An isolated validator kept its workstations out of a study](bug-isolated-validator-refused-a-study.md) | |
| [The dashboard disagreed with the commands](bug-dashboard-disagreed-with-the-commands.md) | |
| [A hospital that was admitted again accepted no policy](bug-readmitted-hospital-accepts-no-policy.md) | |
| [A restarted agent downloaded its model again](bug-restart-repeated-a-download.md) | |
| [A restart discarded a result that was trained in advance](bug-restart-discarded-a-trained-result.md) | |
| [Answering a query erased the held update of another study](bug-query-erased-a-held-update.md) | |
| [Outcomes of missed rounds stayed `unknown` for good](bug-outcomes-stayed-unknown.md) | |
| [A trainer could hang without a restart](bug-hangs-that-no-watcher-ended.md) | |
| [`model check` accepted updates that the privacy policy refuses](bug-model-check-ignores-the-policy.md) | |
| [Hospitals that had not accepted a policy aborted every round](bug-refusals-abort-every-round.md) | |
| [`workstation status` counted a round that the paused study did not have, and no alert knew `max_epsilon`](bug-workstation-budget-was-misreported.md) | |
| [A total was suppressed although another table bounded it closely](bug-total-beside-a-sparse-table-was-suppressed.md) | |
| [`query result --wait` told a hospital that had just joined that it had not](bug-query-wait-refused-a-pending-join.md) | |
| [A proxy password with `%` before two hexadecimal digits was misread](bug-proxy-login-with-a-percent-sign.md) | |
| [The ledger accepted addresses that nobody can dial, and the commands link-local ones](bug-ledger-accepted-unusable-addresses.md) | |
| [`hospital invite` enrolled workstations that would refuse every round, without a word](bug-invitation-hid-a-refused-policy.md) | |
| [`doctor` advised a departed validator to apply, and warned of a disk of the documented size](bug-doctor-gave-wrong-advice.md) | |
| [The lineage stated a configuration with which nobody had trained](bug-lineage-misstates-a-repeated-round.md) | |
| [Double submissions cost honest workstations their credit](bug-double-submissions.md) | |
| [The sum of the patients' steps was divided by the check-in's count](bug-patient-steps-are-divided-by-another-count.md) | |
| [Scans of the log were free for light gateways, and declined answers were still sent](bug-uncharged-scans-and-declined-builds.md) | |
| [A roster waited 10 minutes for a stopped validator after a sampled round](bug-sampled-round-waits-for-a-stopped-holder.md) | |
| [The run clock ignored a hypervisor's steal time](bug-run-clock-ignores-steal-time.md) | |
| [A faulty peer could answer any query with 2 GB](bug-answers-of-a-models-size.md) | |
| [A cosignature from the future became recent once its time had come](bug-postdated-cosignature.md) | |
| [The manual was wrong about model auditors, the sign-on's scope and omitted tensors](bug-manual-on-auditors-scopes-and-omitted-tensors.md) | |
| [A validator without the model received each aggregate twice](bug-stripes-discarded-without-the-model.md) | |
| [Shards kept a returning validator from its snapshot](bug-shards-starve-the-snapshot.md) | |
| [Rejected replacements cost the original batch its credit](bug-rejected-replacements.md) | |
| [Uploads restart from the first byte, and their connections stall](bug-uploads-restart-from-the-first-byte.md) | |
| [A slow local network costs punctual workstations their credit](bug-slow-local-network-costs-credit.md) | |
| [A member never got the optimizer's state if only the model fit into a round](bug-optimizer-state-never-arrives.md) | |
| [The downloads of many studies evicted each other's pieces](bug-many-studies-evict-their-pieces.md) | |
| [A model with another adapter size repeated the download of its kept tensors](bug-another-adapter-repeats-the-kept-tensors.md) | |
| [One late round replaced a named Flower instance](bug-late-round-replaced-an-instance.md) | |
| [Honest hospitals of unequal size got 61% of their first step](bug-honest-first-step-was-scaled.md) | |
| [With noise, a guessed ID column dropped distinct patients](bug-guessed-ids-dropped-patients.md) | |
| [A workstation took a policy and a key from its first opening](bug-upgrade-accepted-exact-for-all.md) | |
| [`workstation status` counted the rounds of a lost budget](bug-status-kept-a-lost-budget.md) | |
| [Validators on slow links repaired a liar's shards late](bug-slow-validators-repair-late.md) | |
| [The pacer's estimate stayed low after a stall](bug-estimate-stays-low-after-a-stall.md) | |
| [A long batch spent the last slot before the deadline](bug-long-batch-spends-the-last-slot.md) | |
| [A hospital's first batch can show one workstation's norms (open)](bug-first-batch-shows-a-norm.md) | |
| [With noise, the rows decided how quotes were read](bug-rows-decided-the-quoting.md) | |
| [A sign-on session outlasted its user's membership by 8 hours](bug-sign-on-outlasted-the-group.md) | |
| [A validator that missed its departure kept its share key](bug-isolated-validator-kept-its-share-key.md) | |
| [Packing under a fixed limit took variances to 0](bug-fixed-digits-ended-the-packing.md) | |
| [Several rows of one patient counted unless an option named the ID column](bug-repeated-patients-needed-an-option.md) | |
| [The metrics `val` and `val/acc` ended the MLflow tracker](bug-mlflow-file-store-names.md) | |
| [The macOS wheel's tag ignored the toolchain](bug-macos-wheel-tag.md) | |
| [The Flower adapter guessed which seeds are constant](bug-flower-seeds-were-guessed.md) | |
| [`send_patient_steps` failed on complex parameters](bug-complex-parameters-of-patient-steps.md) | |
| [The code 250 counted as the category 250.00](bug-codes-matched-by-their-value.md) | |
| [The ledger missed what only the agents had spent](bug-ledger-missed-the-agents-budgets.md) | |
| [Two aggregates of a cohort gave one workstation's score](bug-cohort-exposed-a-score.md) | |
| [An idle standby never got a model that its validator withheld](bug-idle-standby-never-gets-a-withheld-model.md) | |
| [The auditor accepted a forged cohort beside a later decision](bug-forged-cohort-beside-a-later-decision.md) | |
| [The benchmark's report misstated the tail](bug-benchmark-report-misstated-the-tail.md) | |
| [After a long round, the longer study takes the shorter one's turns](bug-longer-study-takes-the-slot-after-a-long-round.md) | |
| [A waiting study never learns of a new standby or address](bug-waiting-study-misses-a-standby.md) | |
| [A standby doubles the time of its member's download](bug-standby-doubles-the-download.md) | |
| [Spread uploads on a slow link delay the close](bug-spread-uploads-delay-the-close.md) | |
| [A restarted validator fetches snapshots without end](bug-snapshots-without-end.md) | |
| [An installed Flower app lost its large literal seed](bug-seed-of-an-installed-flower-app.md) | |
| [The recovery steps omit studies](bug-recovery-steps-omit-studies.md) | |
| [`query result --wait` refuses a hospital that has just joined](bug-query-result-refuses-a-pending-join.md) | |
| [The restart of an NVFlare script waited 30 s for an endless thread](bug-nvflare-restart-waited-for-a-monitor.md) | |
| [Many tensors or named workstations take quadratic time](bug-many-tensors-or-names-take-quadratic-time.md) | |
| [A link-local address is accepted](bug-link-local-address-is-accepted.md) | |
| [An interrupted restore cannot be repeated](bug-interrupted-restore-cannot-be-repeated.md) | |
| [A hospital that has fallen behind never gets a large frozen model](bug-frozen-model-never-arrives.md) | |
| [Workstations that start together never finish their first download](bug-first-downloads-never-finish.md) | |
| [The dashboard misleads about budgets, queries and enrollments](bug-dashboard-misleads-about-studies.md) | |
| [Clients keep waiting for a study that is left or deleted](bug-clients-wait-for-a-deleted-study.md) | |
| [A study's backoff ends too late or too early](bug-backoff-ends-wrongly.md) | |
| [Restart loops prolonged a long training time](bug-restart-loops-prolong-a-training-time.md) | |
| [Tensors whose steps vary by many decades got flags and repetitions](bug-tiny-steps-of-few-hospitals.md) | |
| [With `update_bits=15`, a small VQ-VAE repeated nearly every round](bug-packing-and-digits-alternated.md) | |
| [The upgrade ended an exact query that a hospital had left for a moment](bug-upgrade-ended-a-waiting-exact-query.md) | |
| [A loss of quorum just after a task's issue removed its training time](bug-early-outage-removes-the-training-time.md) | |
| [A restart during a repetition lost the finalized step](bug-restart-in-a-repetition.md) | |
| [A halt used up the training time](bug-halt-uses-up-the-training-time.md) | |
| [A small correction of clocks removed the training time](bug-frozen-agreed-time-removes-the-training-time.md) | |
| [After an aborted round, a study with noise never ended](bug-aborts-keep-a-private-study-active.md) | |
| [A zero that all sites sent was not zero](bug-zeros-were-not-exact.md) | |
| [An element of 10⁻³⁰ got 0.07% of its step](bug-tiny-value-lost-its-step.md) | |
| [A tensor of values near 10⁻²⁵ stayed zero](bug-tensor-in-a-small-unit-stayed-zero.md) | |
| [BatchNorm's variances were 22 times too large](bug-statistics-lost-their-digits.md) | |
| [A signed tensor named `*running_var` lost its negative values](bug-signed-tensor-named-like-a-variance.md) | |
| [Above 2,048 tensors, some levels never settled](bug-shared-levels-never-settled.md) | |
| [A running minimum that started at the largest F32 value became 2·10²² instead of 70](bug-sentinel-swallowed-its-value.md) | |
| [A repetition waited a whole `training_time`](bug-repetition-waited-for-the-training-time.md) | |
| [One element near zero clipped a whole tensor in every round](bug-near-zero-element-clipped-its-tensor.md) | |
| [The log stated a `norm_limit` of 2.03 in a round that moved the model by 6.01](bug-logged-norm-limit-was-too-small.md) | |
| [After one large step, a tensor was wrong for 12 rounds](bug-levels-fell-too-slowly.md) | |
| [A receipt that came after a repeated round's end dropped the credited update](bug-late-receipt-dropped-a-held-update.md) | |
| [An unmasked update outlasted the next start](bug-held-update-in-plaintext.md) | |
| [A tensor that at most f hospitals train got 5% of its step](bug-head-of-one-hospital-was-clipped.md) | |
| [The first round turned shared Adam moments into 0](bug-first-round-lost-adam-moments.md) | |
| [In a model's first round, one faulty workstation can overwrite a small tensor](bug-first-limits-follow-the-values.md) | |
| [A crash before a repeated round dropped a finalized update](bug-crash-dropped-a-held-update.md) | |
| [A new configuration dropped the updates of a repeated round](bug-configuration-dropped-held-updates.md) | |
| [With 21 studies, half of a BF16 model's weights never moved](bug-16-bit-steps-stalled-among-studies.md) | |
| [`audit lineage` refused every model with a kept infinity](bug-lineage-refuses-a-kept-infinity.md) | |
| [`model export --round` refused rounds that `model list` shows](bug-export-refuses-an-installed-model.md) | |
| [The auditor did not count a round whose close a quorum had lost](bug-auditor-omits-a-lost-release.md) | |
| [A metric with capped weights was printed as the mean by samples](bug-metric-hid-its-capped-weights.md) | |
| [A metric's stated error was too small if a workstation omitted it](bug-metric-error-was-too-small.md) | |
| [`run_trainer` interrupted the work after a study's last update](bug-work-after-send-was-interrupted.md) | |
| [`fedledger-track` mixed two studies, and refused two flags](bug-tracker-mixed-runs.md) | |
| [A trainer's read-only directory kept its scans, and the agent could not start](bug-read-only-directory-prevented-the-start.md) | |
| [NVFlare scripts lost rounds, and ended runs kept their memory](bug-nvflare-scripts-lost-rounds.md) | |
| [Flower's `server_round` was the ledger's round number](bug-flower-server-round-of-the-ledger.md) | |
| [A trainer's exception revealed a patient (partly fixed)](bug-exception-revealed-a-patient.md) | |
| [The model that a query evaluates lacked its tied tensors](bug-evaluated-model-lacked-its-ties.md) | |
| [After a second replacement of its key, a hospital's workstations refused each round](bug-second-key-replacement-stops-workstations.md) | |
| [A quorum's return to backups forgot its releases](bug-restore-forgets-a-release.md) | |
| [A query ran without a hospital that had joined, or waited for ever](bug-query-omits-or-awaits-a-hospital.md) | |
| [A proposal compared its noise with the quotas](bug-noise-compared-with-quotas.md) | |
| [`encryption apply` left the key of a workstation's standby in plaintext](bug-encryption-skips-the-standby.md) | |
| [A CPU spike kept a dead reverse connection for 27 s](bug-starvation-keeps-a-dead-reverse-connection.md) | |
| [A standby stopped when its workstation's studies ended](bug-standby-ends-with-the-studies.md) | |
| [Restarts ended check-in before `task.deadline`](bug-restarts-shorten-the-training-time.md) | |
| [A record after `--last-round` delayed the agent's exit](bug-record-after-the-last-round-delays-the-exit.md) | |
| [A trainer got the outcome of another update](bug-outcome-of-another-update.md) | |
| [An agent that started before its enrollment stayed idle](bug-only-reachable-validator-is-not-asked-again.md) | |
| [One study took the training time of another](bug-one-study-takes-the-training-time.md) | |
| [A late trainer's reason named the roster](bug-late-trainer-blames-the-roster.md) | |
| [Partly open: a trainer that started late in a task lost many rounds](bug-late-start-costs-many-rounds.md) | |
| [A gateway that learned late of a task stated a late deadline](bug-late-gateway-states-a-late-deadline.md) | |
| [Restarts within a second kept a round open](bug-fast-restart-loops-save-no-age.md) | |
| [A socket trainer that had exited blocked the other studies](bug-exited-trainer-holds-a-slot.md) | |
| [A cohort froze the sample counts of `config.toml` as its weights](bug-cohort-freezes-configured-counts.md) | |
| [The agent ran other code than `tar` showed in the approved archive](bug-archive-differed-from-its-review.md) | |
| [Some figures were neither exact nor had an interval](bug-figures-without-their-interval.md) | |
| [A suppressed cell of an exact query can be recovered (open)](bug-suppressed-cells-can-be-recovered.md) | |
| [The upgrade applied a proposal that had expired during the halt](bug-upgrade-applied-an-expired-proposal.md) | |
| [A large state stalled the event loop, and could grow until no validator decoded it](bug-large-state-stalls-the-event-loop.md) | |
| [Certificates of an abandoned epoch stalled the ledger](bug-abandoned-certificates-stall-the-ledger.md) | |
| [An upgrade during the uploads made an honest log `tampered`](bug-upgrade-during-uploads-gave-tampered.md) | |
| [The NVFlare and Flower adapters discarded a script's seed](bug-adapters-discarded-the-seed.md) | Flower's seeds, by [bug-flower-seeds-were-guessed.md](bug-flower-seeds-were-guessed.md) |
| [Bins and bounds ignored the rounding to `decimals`](bug-bins-ignored-the-rounding.md) | |
| [Open dashboards ran a validator out of memory](bug-dashboard-requests-exhaust-memory.md) | |
| [Rounds with too few enrolled workstations aborted twice a second](bug-aborts-ignore-period.md) | |
| [Exported standard errors of a survival curve were wrong, and looked exact](bug-exported-standard-errors-were-wrong.md) | |
| [A query with a large epsilon evaded the rules for exact ones](bug-large-epsilon-evades-exact-rules.md) | |
| [PyTorch's own loaders exceeded the clip norm](bug-loaders-exceeded-the-clip-norm.md) | |
| [One row removed its workstation from a query with noise](bug-one-row-removed-a-workstation.md) | |
| [Ordinary CSV and Parquet files were refused](bug-ordinary-tables-were-refused.md) | |
| [A lead's rejected change printed success](bug-rejected-lead-change-printed-success.md) | |
| [Leaving and joining a study added the excluded workstations](bug-rejoining-adds-workstations.md) | |
| [A key that a quorum had installed could join a study](bug-replaced-key-widens-a-consent.md) | |
| [A study's alerts flapped, and `doctor` called an aborting study active](bug-study-alerts-flapped.md) | |
| [An absent record of releases counted as no release](bug-absent-release-record.md) | |
| [`governance approve` waited in silence for a model that no validator had](bug-approval-waits-for-missing-model.md) | |
| [A repair resumed 2 s late after a partition of under 5 s](bug-backoff-in-a-short-partition.md) | |
| [A backup could pair its data with a later trust file](bug-backup-with-later-trust-file.md) | |
| [A backup could hold a log without a checkpoint](bug-backup-without-checkpoint.md) | |
| [An exception group or a cancellation ended `run_trainer`](bug-base-exception-ends-trainer.md) | |
| [Small batches used up a gateway's limit and lost punctual updates](bug-batch-limit-lost-updates.md) | |
| [A BF16 scalar failed each round with NumPy 1.26](bug-bfloat16-scalar-with-numpy-1.md) | |
| [The checkers missed three kinds of stall and lost credit](bug-blind-spots-of-the-checkers.md) | |
| [A removed key was served as the bootstrap peer](bug-bootstrap-peer-was-served.md) | |
| [A validator counted as caught up before it had the log](bug-caught-up-without-the-log.md) | |
| [A certificate without its block stalled a restored ledger for good](bug-certificate-without-its-block.md) | |
| [`os.chdir` or `sys.exit` in a run cost all later rounds](bug-chdir-and-exit-in-a-run.md) | |
| [The checks of missed rounds cost credit behind a slow link](bug-checks-cost-live-credit.md) | |
| [A hospital could choose its position on the neighbor ring](bug-chosen-ring-position.md) | |
| [Five suspected ways to exceed the close bound](bug-close-bound-suspicions.md) | |
| [A CSR tensor with a stored zero did not load](bug-compressed-tensor-with-stored-zero.md) | |
| [The documented loop of loss confirmations could hang](bug-confirm-loss-loop-hangs.md) | |
| [The countersignature timeout ignored pauses of the grace period](bug-countersignature-timeout-ignored-pauses.md) | |
| [A metric's coverage named the workstation that reported NaN (partly fixed)](bug-coverage-named-a-workstation.md) | The averaging and the stated error, fixed by [bug-metric-error-was-too-small.md](bug-metric-error-was-too-small.md) |
| [A round that a replaced key had earned stayed `unknown`](bug-credit-of-a-replaced-key.md) | |
| [A renamed workstation called a credited round `late`](bug-credit-of-former-name.md) | |
| [A renamed workstation called a credited round `late` if its former name had another key](bug-credit-of-reassigned-name.md) | |
| [A key that had moved to another hospital got `late` for a credited round](bug-credit-at-a-former-hospital.md) | |
| [The Go library returned a final `OutcomeLate` for a credited round](bug-credited-round-reported-late.md) | |
| [A member's cumulative lists blocked its revocation](bug-cumulative-lists-block-revocation.md) | |
| [A damaged record after a restore turned unchecked rounds into `absent`](bug-damaged-record-drops-unchecked-rounds.md) | |
| [`workstation status` gave false outcomes for damaged records](bug-damaged-records-give-false-outcomes.md) | |
| [A flipped bit in `trust.json` made the agent report a rewritten ledger](bug-damaged-trust-reports-a-fork.md) | |
| [The dashboard and the metrics hid lost credit](bug-dashboard-hid-lost-credit.md) | |
| [The dashboard misstated rollbacks and proposed models](bug-dashboard-misstates-rollbacks.md) | |
| [The dashboard omitted a rollback to the current model](bug-dashboard-omits-rollback-to-current-model.md) | |
| [A dead reverse connection blocked a validator's answers](bug-dead-reverse-connection.md) | |
| [`task.deadline` had passed when the task arrived](bug-deadline-before-the-task.md) | |
| [A workstation's wrong clock made `task.deadline` late](bug-deadline-of-a-wrong-clock.md) | |
| [After a gateway's start, `task.deadline` assumed 1 Gbit/s](bug-deadline-of-an-unmeasured-link.md) | |
| [Decaying values of a non-negative tensor became negative](bug-decaying-values-became-negative.md) | |
| [`socket.setdefaulttimeout` ended a trainer](bug-default-socket-timeout.md) | |
| [A step of the wall clock postponed a checkpoint signature](bug-deferred-signature-wall-clock.md) | |
| [The deletion of a linked share key left its target](bug-deletion-left-a-linked-share-key.md) | |
| [A download closed the circuit breaker of an isolated validator](bug-download-closes-the-circuit-breaker.md) | |
| [A study missed its first round after a halt](bug-study-misses-the-round-after-a-halt.md) | |
| [Denials of two epochs halt a light gateway](bug-denials-of-two-epochs-halt-a-gateway.md) | |
| [A validator that missed its departure kept its secrets if one former peer was gone](bug-departed-founder-needs-every-peer.md) | |
| [An added validator that missed its departure kept its secrets if one peer was gone](bug-departed-newcomer-needs-every-peer.md) | |
| [A removed or replaced validator kept its share key, and its shares if it was down](bug-departed-validator-keeps-share-key.md) | |
| [A departed validator kept the shares of an investigated round](bug-departed-validator-keeps-shares.md) | |
| [The round of a deferred departure had the previous round's time](bug-departure-round-has-a-stale-time.md) | |
| [A departure voided an investigation](bug-departure-voids-an-investigation.md) | |
| [One failed sync of a directory made the validator panic](bug-directory-sync-error-panics.md) | |
| [One failed read ruined the identity key](bug-discarded-read-errors.md) | |
| [The disk reserve refused an honest member's batches on an almost empty disk](bug-disk-reserve-refused-honest-members.md) | |
| [A refusal for low disk space cost a member the round, also after the space was freed](bug-disk-refusal-ends-a-members-round.md) | |
| [doctor reported faults at a healthy standby](bug-doctor-failed-a-healthy-standby.md) | |
| [`doctor` did not explain a round that waits for lost shares](bug-doctor-ignores-lost-shares.md) | |
| [`doctor` named fixes that failed for a damaged key or genesis file](bug-doctor-names-failing-fixes.md) | |
| [`doctor` succeeded although no validator had the current model](bug-doctor-passes-lost-model.md) | |
| [`doctor` succeeded after the loss of the optimizer's state, or beside a false claim to the model](bug-doctor-passes-lost-optimizer-state.md) | |
| [Without a quorum, `doctor` probed the founders](bug-doctor-probes-the-founders.md) | |
| [`doctor` read the frozen ledger of an upgraded standby](bug-doctor-read-a-frozen-ledger.md) | |
| [`GetModel` of an earlier round made `Mask` fail](bug-earlier-model-evicts-current.md) | |
| [A gateway that crashed over 3 s before the upload deadline was not awaited](bug-early-gateway-crash-loses-credit.md) | |
| [The runner charged two rounds' egress to one](bug-egress-charged-to-an-earlier-round.md) | |
| [An emptied or copied quorum released both secrets of a workstation](bug-emptied-quorum-keeps-share-keys.md) | |
| [`encryption apply` left the target of a symbolic link in plaintext](bug-encryption-left-a-linked-key-in-plaintext.md) | |
| [`encryption apply` on a key directory skipped the validator's lock](bug-encryption-of-a-key-directory-skipped-the-lock.md) | |
| [Enrolling a cumulative list restored a revoked key](bug-enrollment-restores-revoked-key.md) | |
| [An enrollment undid a revocation that was waiting](bug-enrollment-undoes-a-waiting-revocation.md) | |
| [`run_trainer` took an event loop's signals](bug-event-loop-loses-signals.md) | The fix, by [trainer-views-signals-and-ties.md](trainer-views-signals-and-ties.md) |
| [Faulty members could evict the shard that a restarted gateway fetched](bug-evicted-shard.md) | |
| [The examples' check of the noise had been loosened](bug-examples-test-was-loosened.md) | |
| [An expired share key ended the first round after a restart](bug-expired-key-ends-the-first-round.md) | |
| [After a power loss, an export omitted entries without notice](bug-export-after-power-loss.md) | |
| [`model export /dev/stdout` gave a corrupt file](bug-export-to-standard-output.md) | |
| [`genesis export` wrote a file that it then refused](bug-export-writes-a-refused-file.md) | |
| [A failed start forgot that the disk was rolled back](bug-failed-start-forgets-rollback.md) | |
| [Faulty members stalled the ledger with false inventories](bug-false-inventories.md) | |
| [A light gateway showed "No check-ins" although workstations had checked in](bug-false-no-check-ins-notice.md) | |
| [`audit sync` through a light gateway reported a false rollback](bug-false-rollback-through-gateway.md) | |
| [A start on a nearly full disk ended with a fatal error of the runtime](bug-fatal-error-on-a-full-disk.md) | |
| [A faulty and a lagging validator caused a false rollback through a light gateway](bug-faulty-and-lagging-rollback.md) | |
| [The floor of topic models took decoys from transition matrices](bug-fewer-decoys-in-transition-matrices.md) | |
| [After more than f wrong clocks, a final statement changed](bug-final-statement-changes.md) | |
| [Members' finalized and first batches could fill a validator's disk](bug-finalized-batches-fill-the-disk.md) | |
| [The first of two models of one round was not retained](bug-first-of-two-models.md) | |
| [A first run that is longer than a round never finished](bug-first-run-never-finished.md) | |
| [A flipped bit in a derived mask key convicted an honest hospital](bug-flipped-mask-key-convicts.md) | |
| [The floor of the noise used the unit of other elements](bug-floor-used-another-unit.md) | All, by [noise-deleted.md](noise-deleted.md) |
| [A list in the configuration stopped every Flower `NumPyClient`](bug-flower-configuration-values.md) | |
| [The Flower adapter refused `num-examples` of 10.0](bug-flower-float-sample-count.md) | |
| [A received `standby.json` or `request.json` turned a validator into a light gateway](bug-foreign-role-file.md) | |
| [After a restart, one remote validator could restore a workstation's founding enrollment](bug-founding-enrollment-restored.md) | |
| [A large founding manifest that protocol 3 had replaced could not be restored](bug-founding-manifest-replaced-before-upgrade.md) | |
| [A failed write of the release record cost the shares and shards](bug-full-disk-deletes-shares.md) | |
| [An agent logged its own full disk as a refusal](bug-full-disk-logged-as-refusal.md) | |
| [A gateway could hide a rewritten log by withholding the prefix](bug-gateway-withholds-the-prefix.md) | |
| [Partly open: gateways that share a link fill its queue](bug-gateways-share-a-link.md) | |
| [With two mask layers, the grace period covered fewer than 16 faulty workstations](bug-grace-period-with-two-layers.md) | |
| [After a clipped round, the noise ruined matrices in unequal units](bug-growing-lines-taken-for-static.md) | |
| [A hang after `task.send` stopped a workstation for good](bug-hang-after-send.md) | |
| [A hang after `task.send` cost all rounds if the agent restarted](bug-hang-outlasted-agent-restart.md) | |
| [The heap that grew for 500 rounds is no leak](bug-heap-growth.md) | |
| [A light gateway with a hung disk stayed ready](bug-hung-disk-stays-ready.md) | |
| [A light gateway counted idle rounds as lost credit](bug-idle-rounds-lost-at-a-light-gateway.md) | |
| [An idle standby downloaded each model beside its validator on a slow link](bug-idle-standby-duplicates-the-model-download.md) | |
| [A validator fetched the initial model while it wrote its own copy](bug-initial-model-fetched-during-its-write.md) | |
| [`genesis install` kept a file that clients refuse](bug-install-keeps-a-file-with-torsion.md) | |
| [`genesis install` kept a file with abandoned epochs](bug-install-keeps-abandoned-epochs.md) | |
| [A batch that a restart interrupted kept its slot](bug-interrupted-batch-keeps-its-slot.md) | |
| [An interrupted sync and a conflict left the copy unusable](bug-interrupted-sync-before-a-conflict.md) | |
| [An interruption or a dead loader worker broke a trainer for good](bug-interrupted-trainer.md) | |
| [A workstation never returned to a working gateway that was not ready](bug-isolated-gateway-lockout.md) | |
| [`workstation join` ignored its flags in an existing directory](bug-join-ignores-flags.md) | |
| [`workstation join` reported a revoked workstation as enrolled](bug-join-reports-revoked-name.md) | |
| [`--keep` deleted the archives of the current history](bug-keep-deletes-current-history.md) | |
| [Server momentum made a Keras variance negative](bug-keras-statistics-undetected.md) | |
| [An interrupted search of the log remembered a key of a lost round](bug-key-search-keeps-a-lost-key.md) | |
| [Killed agents left partial files for good](bug-killed-agent-leaves-partial-files.md) | |
| [Killed backups left partial files for good](bug-killed-backup-leaves-partial-file.md) | |
| [A killed `encryption apply` left a copy of a share key](bug-killed-encryption-kept-a-share-key.md) | |
| [One large hospital that dropped out aborted every round](bug-large-hospital-aborts-every-round.md) | |
| [A founding model with a manifest above 192 KiB could not be restored](bug-large-manifest-not-restorable.md) | |
| [The fetch of a large model never ended](bug-large-models-never-arrive.md) | |
| [`--last-round` exited with that round `unknown`](bug-last-round-stays-unknown.md) | |
| [A link loss shortly before the upload deadline cost the round beside a healthy standby](bug-late-link-loss.md) | The open case, fixed by [drained-gateways.md](drained-gateways.md) |
| [Late answers could halt a light gateway](bug-late-status-halts-light-gateway.md) | |
| [After a restore without a role, later backups lacked it too](bug-later-backups-lack-role.md) | |
| [After an upgrade, a payload of the old protocol stayed pending and got its author banned](bug-legacy-payload-stays-pending.md) | |
| [Liars cost a returning or slow hospital its credit](bug-liars-cost-a-healthy-hospital-credit.md) | |
| [A light gateway without data needed f+1 current addresses](bug-light-gateway-bootstrap.md) | |
| [A light gateway kept lost check-ins](bug-light-gateway-keeps-lost-check-ins.md) | |
| [A faulty source kept a light gateway's workstations from checking their receipts](bug-light-gateway-relays-no-prefix.md) | |
| [A light gateway verified a receipt against a key's former name](bug-light-gateway-verifies-a-former-name.md) | |
| [A model without BatchNorm counters no longer loaded](bug-module-versions-refuse-old-batchnorm.md) | |
| [`promisecheck` rejected a commit that votes from before a split allow](bug-promisecheck-rejected-late-votes.md) | |
| [Reordered heartbeats made a light gateway discard check-ins](bug-reordered-heartbeats-discard-check-ins.md) | |
| [The simulator's credit check counted a forger as healthy](bug-credit-check-counted-a-forger-as-healthy.md) | |
| [The simulator's progress check omitted the overload pause](bug-progress-check-omitted-the-overload-pause.md) | |
| [A light gateway misses a lost roster](bug-light-gateway-misses-a-lost-roster.md) | |
| [Behind a light gateway, a round that a replaced key had earned stayed `unknown`](bug-light-gateway-rejects-replaced-key.md) | |
| [A light gateway reported 0 verdicts for its convicted hospital](bug-light-gateway-reported-no-verdict.md) | |
| [One validator made a light gateway state a late upload deadline](bug-light-gateway-stated-a-late-deadline.md) | |
| [A long catch-up repeats the model's download (open)](bug-long-catch-up-repeats-downloads.md) | |
| [`load_arrays` used another order than the consortium](bug-load-arrays-ignored-natural-order.md) | |
| [An auditor without `--models` could read openings and rosters](bug-log-only-auditor-read-openings.md) | |
| [A replaced key that only the log held was accepted under a new name](bug-logged-key-under-a-new-name.md) | |
| [A member could not export with about 1,900 retained models](bug-long-model-list.md) | |
| [Long names in an action blocked every event loop](bug-long-names-in-actions.md) | |
| [A member with a round trip above 2 s never connected](bug-long-round-trip-never-connects.md) | |
| [A validator with a long round trip kept its workstations from its standby](bug-long-round-trip-stays-ready.md) | |
| [Nobody reported a loss that undid validators' keys or addresses](bug-lost-changes-hide-the-loss.md) | |
| [A credited round was `absent` if its record was the newest and was lost](bug-lost-newest-record.md) | |
| [A lost result went unreported if the receipt survived](bug-lost-result-not-reported.md) | |
| [A lost roster stalled a restored consortium, and nobody reported it](bug-lost-roster-stalls-silently.md) | |
| [After a return to older backups, nobody reported the lost rounds](bug-lost-rounds-not-reported.md) | |
| [The wait for a lost upload could outlast the next check-in](bug-lost-upload-delays-the-next-check-in.md) | |
| [After five refused lists, a member's next action hung](bug-member-action-hangs.md) | |
| [Each action of a member waited 10 s for its own gateway](bug-gateway-holds-the-lock-of-actions.md) | |
| [One member's refused actions saturated a validator's event loop](bug-member-action-saturates-event-loop.md) | |
| [A member's action was reported as refused, and then executed](bug-refused-member-action-is-executed.md) | |
| [A member's refused list was partly enrolled](bug-member-list-partly-enrolled.md) | |
| [Each enrollment at a member read the whole log](bug-member-repeated-the-key-search.md) | |
| [A member's gateway with a slow link stayed ready beside its standby](bug-member-with-slow-link.md) | |
| [A member's workstations never found its new gateway](bug-member-workstations-stranded.md) | |
| [Members' unordered batches could fill a validator's disk](bug-members-fill-the-disk.md) | |
| [Without disk space, faulty members made honest members' messages fail](bug-members-without-spool-space.md) | |
| [The checks of missed rounds never caught up on a part-time workstation](bug-missed-round-checks-never-catch-up.md) | |
| [An honest copy without its index was called tampered](bug-missing-index-called-tampered.md) | |
| [A validator downloaded a missing model three times at once](bug-missing-model-is-downloaded-three-times.md) | |
| [After mixed refusals, a workstation could report the code of the faulty validators](bug-mixed-refusals.md) | |
| [With `LocalDpMod`, every update of a model with tied weights was refused](bug-mod-noise-breaks-ties.md) | |
| [Faulty validators made a member's `model list` fail](bug-model-list-with-body.md) | |
| [An open model proposal kept its approvers busy](bug-model-proposal-cost.md) | |
| [The check of a run's model ignored rounding](bug-model-tolerance-ignored-rounding.md) | |
| [The dashboard, the alerts and the statement misled operators](bug-monitoring-misled-operators.md) | |
| [A moved standby kept its old port](bug-moved-standby-kept-its-port.md) | |
| [Two exemptions from the noise leaked](bug-noise-exemptions-leaked.md) | All, by [noise-deleted.md](noise-deleted.md) |
| [Gaps and a regression of the noise's floor](bug-noise-floor-gaps.md) | |
| [Independent noise cost naive Bayes and discriminant analysis their accuracy](bug-noise-ignored-correlations.md) | All, by [noise-deleted.md](noise-deleted.md) |
| [The default noise ruined tensors with elements of unequal scale](bug-noise-ignored-element-scales.md) | |
| [The default noise left zeros and signs exact](bug-noise-left-zeros-exact.md) | |
| [Weight decay in Adam showed one workstation's rare codes](bug-noise-missed-adaptive-decay.md) | All, by [noise-deleted.md](noise-deleted.md) |
| [A centered linear model that starts at zero showed rare codes](bug-noise-missed-backgrounds.md) | All, by [noise-deleted.md](noise-deleted.md) |
| [Unequal priors showed the findings of a class's only patient](bug-noise-missed-priors.md) | All, by [noise-deleted.md](noise-deleted.md) |
| [Tables per class showed the findings of one patient](bug-noise-missed-steps.md) | All, by [noise-deleted.md](noise-deleted.md) |
| [Padding rows and signed raw means got too much noise](bug-noise-on-padding-and-raw-means.md) | |
| [The default noise ruins linear models on raw features](bug-noise-ruins-raw-regressions.md) | All, by [noise-deleted.md](noise-deleted.md) |
| [The rule for adaptive decay ruined trainers that continue from the global model](bug-noise-ruins-continued-training.md) | All, by [noise-deleted.md](noise-deleted.md) |
| [Replays spent the allowance that a check-in needed](bug-replays-spend-the-allowance.md) | |
| [Restart loops kept an idle round open](bug-restart-loops-keep-an-idle-round-open.md) | |
| [Restart loops prolonged the grace period](bug-restart-loops-prolong-the-grace-period.md) | |
| [`validator restore` announced a wait that does not happen](bug-restore-announces-a-wait.md) | |
| [One silent validator held `governance approve` until its timeout](bug-silent-peer-holds-approval.md) | |
| [A light gateway gave a renamed key the receipt of another key](bug-light-gateway-serves-another-keys-receipt.md) | |
| [The simulator's bound on the store omitted the payloads of abandoned blocks](bug-simulator-store-bound-omitted-abandoned-blocks.md) | |
| [One `study join` stopped every validator for good](bug-join-after-a-deleted-study-panics.md) | |
| [A new member and a new policy in one round made the log `tampered`](bug-member-and-policy-in-one-round.md) | |
| [A cohort that the ledger derived made the log `tampered`](bug-derived-cohort-gives-tampered.md) | |
| [A rollback could carry any setting, and the auditor ignored it](bug-rollback-carries-any-setting.md) | |
| [The auditor accepted a rollback with a false round or manifest](bug-rollback-with-a-false-round.md) | |
| [The cache of an earlier release made an honest log `tampered`](bug-earlier-cache-gives-tampered.md) | |
| [A proposal silently undid a concurrent one](bug-proposal-undoes-another.md) | |
| [A study kept a collusion limit above f](bug-collusion-limit-above-f.md) | |
| [A large snapshot could be neither sent nor received](bug-snapshot-size.md) | |
| [A shard that was written after its round stayed on the disk](bug-spilled-shard-outlives-its-round.md) | |
| [Pings from a split replaced an honest leader 24 s after it](bug-stale-pongs-after-a-split.md) | |
| [A state_dict lacked the versions of its modules](bug-state-dict-lacks-module-versions.md) | |
| [A stopped command blocked a member's other commands](bug-stopped-command-blocks-a-member.md) | |
| [Tables were misread in silence](bug-tables-misread-in-silence.md) | |
| [The total epsilon added the budgets of two units](bug-total-epsilon-adds-units.md) | |
| [A faulty validator could give a renamed key a colleague's receipt](bug-validator-substitutes-a-colleagues-receipt.md) | |
| [A faulty validator could deny the credit of a replaced key](bug-validator-denies-a-replaced-keys-credit.md) | |
| [Concurrent commands used up a member's actions](bug-concurrent-commands-spend-a-members-quota.md) | |
| [A member's workstations never learned the outcome of a lost round](bug-serial-receipt-searches-outlast-proofs.md) | |
| [Proofs of absence still cost current rounds behind a member's slow link](bug-proofs-of-absence-fill-a-members-link.md) | |
| [A validator that moved right after the change of its address stranded its firewalled workstations](bug-restart-hides-the-new-address.md) | |
| [The rule for static lines ruined singular covariances](bug-static-lines-ruin-covariances.md) | |
| [A restarted validator cut the grace period short](bug-notice-before-the-first-heartbeat.md) | |
| [A directory `rounds/2026` stopped the agent](bug-numeric-name-in-rounds.md) | |
| [One wiped validator fails a round on very slow links (partly fixed)](bug-one-notice-fails-a-slow-recovery.md) | |
| [One faulty witness stopped `audit witness`](bug-one-witness-stops-publication.md) | |
| [Two open faults around investigations](bug-open-limits-of-investigations.md) | |
| [An outage around a deadline cost punctual workstations their credit](bug-outage-around-a-deadline.md) | |
| [A command's unmasked output stayed on disk after its round](bug-output-outlives-round.md) | |
| [Overload cost punctual workstations their credit](bug-overload-costs-credit.md) | The open case, fixed by [drained-gateways.md](drained-gateways.md) |
| [An oversized update was trained again until the round ended](bug-oversized-update-retrains.md) | |
| [A workstation believed its own gateway's epoch](bug-own-gateway-hides-an-epoch.md) | |
| [A validator with a new key treated its own workstations as remote](bug-own-workstations-stayed-remote.md) | |
| [A padded certificate blocked a restarted light gateway](bug-padded-certificate.md) | |
| [Padded shard deliveries held a gigabyte of memory](bug-padded-deliveries.md) | |
| [A lost round closed again if only part of the quorum had released shares](bug-partial-release-is-closed-again.md) | |
| [A proposed model was deleted after one round](bug-proposed-model-deleted.md) | |
| [The Python package could not be imported on Windows](bug-python-import-on-windows.md) | |
| [Accepted quotas exceeded what one gateway can serve](bug-quota-beyond-one-gateway.md) | |
| [One hospital could block every new validator](bug-quota-blocked-a-validator.md) | |
| [A data race on a socket's egress counter](bug-race-on-the-egress-counter.md) | |
| [The runner's test of a stall raced with the contact timeout](bug-racy-test-of-a-stall.md) | |
| [`audit receipt` called an unaltered record tampered](bug-receipt-folds-tensor-names.md) | |
| [`audit receipt` accepted a changed outcome](bug-receipt-ignores-outcome.md) | |
| [A refusal carried a trained file's text to the dashboard](bug-refusal-quotes-trained-file.md) | |
| [Other validators' refusals ended an upload during an overload](bug-refusals-end-an-overloaded-upload.md) | |
| [A refused restore deleted the share keys](bug-refused-restore-deletes-share-keys.md) | |
| [After a loss of the records, a damaged segment stayed until the next scrub](bug-registered-segment-is-not-scrubbed.md) | |
| [After a failover, one validator could cut or deny a workstation's credit](bug-remote-opening-statements.md) | |
| [In a failover, one remote validator could hide a changed enrollment](bug-remote-validator-hides-an-enrollment.md) | |
| [A removed hospital's workstation waited forever if it had a standby](bug-removed-hospital-with-standby.md) | |
| [A founding workstation never earned under a new name](bug-renamed-founding-workstation.md) | |
| [A validator repaired a shard that nobody needed](bug-repair-after-the-sum-is-known.md) | |
| [A gateway's pause of 1.5 s cost a punctual update on a slow link, because its standby ran](bug-repeated-upload-halves-a-slow-link.md) | |
| [Repeated uploads used up a gateway's batches](bug-repeated-uploads-exhaust-the-slots.md) | |
| [A replaced segment made `audit statement` panic](bug-replaced-segment-panics-statement.md) | |
| [A replay displaced the check-in or update that was waiting](bug-replay-displaced-a-request.md) | |
| [Requests for participation reports filled a validator's uplink](bug-reports-filled-the-uplink.md) | |
| [A small element had no resolution beside a huge one](bug-resolution-of-small-elements.md) | |
| [Small values had no resolution without noise, or under a shared level](bug-resolution-without-noise-or-own-level.md) | |
| [One response made a client allocate 3 GB](bug-response-without-item-limit.md) | |
| [`run_trainer` could not restart a script that changed its directory before the import](bug-restart-after-early-chdir.md) | |
| [A restart loaded every shard of the round](bug-restart-loads-all-shards.md) | |
| [`run_trainer`'s restart ended a trainer in a child process](bug-restart-of-a-child-process.md) | |
| [A restored quorum released both secrets of a workstation](bug-restore-keeps-share-keys.md) | |
| [A restored validator started only with the offline recovery key](bug-restore-needs-recovery-key.md) | |
| [A restored agent without its gateway and trainer called a credited round `absent`](bug-restore-without-gateway-reports-absent.md) | |
| [A restored member could not revoke a workstation](bug-restored-member-cannot-revoke.md) | |
| [`doctor` told a restored member to run a validator](bug-restored-member-told-to-run-validator.md) | |
| [Restored validators certified a second history beside a survivor](bug-restored-quorum-forks.md) | |
| [A restored workstation called credited rounds `absent`](bug-restored-workstation-reports-absent.md) | |
| [A pause and a resume raised alerts on a healthy ledger](bug-resume-raised-alerts.md) | |
| [A resumed hospital kept a quota above the limit](bug-resumed-quota-above-the-limit.md) | |
| [A trainer that had sent its update did not fetch the task of a resumed round](bug-resumed-task-not-fetched.md) | |
| [Retained models used up the descriptors](bug-retained-files-exhaust-descriptors.md) | |
| [After a restore, an old list restored a revoked key](bug-revoked-key-returns-after-restore.md) | |
| [`DIGEST@ROUND` accepted a round that had not ended](bug-rollback-to-a-future-round.md) | |
| [Two of root's commands locked out the service user](bug-root-locks-out-service-user.md) | |
| [A round without a check-in stalled the consortium](bug-round-without-check-in.md) | |
| [`--run-config` misread a comma or a `#`](bug-run-config-comma-and-comment.md) | |
| [A sample count above the enrolled maximum ended all credit](bug-sample-count-above-maximum.md) | |
| [`save_state` deleted another state](bug-save-state-deletes-another-state.md) | |
| [The search for f+1 refusals delayed the checks of missed rounds](bug-search-for-refusals-delays-missed-rounds.md) | |
| [A second `confirm-loss` discarded the first](bug-second-loss-confirmation.md) | |
| [Second moments show a lone patient and rare centered codes](bug-second-moments-leak.md) | All, by [noise-deleted.md](noise-deleted.md) |
| [A second body for one upload ended the gateway](bug-second-upload-body.md) | |
| [A second upload let each faulty workstation invalidate two drafts](bug-second-upload-doubled-drafts.md) | |
| [A segment that ended during an investigation could not be archived](bug-segment-in-investigation-not-archivable.md) | |
| [A validator failed if `segments/` was another file system](bug-segments-on-their-own-mount.md) | |
| [The default server momentum amplified the noise](bug-server-momentum-amplifies-noise.md) | All, by [noise-deleted.md](noise-deleted.md) |
| [Small tensors showed rare codes under adaptive weight decay](bug-small-tensors-show-rare-codes.md) | All, by [noise-deleted.md](noise-deleted.md) |
| [Shards with a false parent escaped the members' memory pool](bug-shards-with-a-false-parent.md) | |
| [A share key outlived its lifetime during a pause](bug-share-key-outlives-a-pause.md) | |
| [Two tests timed out on a loaded machine](bug-shared-test-deadlines.md) | |
| [A gateway that restarted within the grace period lost its punctual updates](bug-short-gateway-crash-loses-credit.md) | The open case, fixed by [drained-gateways.md](drained-gateways.md) |
| [A receipt could hold a signature that other Ed25519 verifiers refuse](bug-signature-with-torsion.md) | |
| [A silent colleague costs the round in a failover on a slow link](bug-silent-colleague-in-a-failover.md) | The open case, fixed by [drained-gateways.md](drained-gateways.md) |
| [A gateway's silent failure after the deadline costs the round on a slow link](bug-silent-failure-after-the-deadline.md) | The open case, fixed by [drained-gateways.md](drained-gateways.md) |
| [An action past a round's limit waited without a message](bug-silent-wait-at-action-limit.md) | |
| [The simulator waited for the ordering of a check-in reference](bug-simulator-awaits-references.md) | |
| [Four slow uploads cost a colleague its credit at a remote gateway](bug-slow-uploads-block-the-queue.md) | |
| [The Python package lost small BF16 and F16 steps](bug-small-16-bit-steps.md) | |
| [A small `max_batch_size` lost punctual updates on a slow link or in a failover](bug-small-batches-outlasted-the-grace-period.md) | |
| [One small class made all covariance matrices indefinite](bug-small-classes-lost-whitening.md) | |
| [A killed agent's command replaced the next round's update](bug-stale-command-output.md) | |
| [Stalled disks at f+1 validators ended the grace period](bug-stalled-disks-in-grace-period.md) | |
| [A member's standby was not monitored, and a pause raised an alert](bug-standby-alerts.md) | |
| [A standby's second batch cost a healthy hospital the round when its link slowed down](bug-standby-halves-a-slowed-link.md) | |
| [A standby that had refused an upload as late was not asked again after the validator's crash](bug-standby-refusal-blocks-the-repeated-upload.md) | |
| [A standby refused the updates of a validator that crashed at the deadline](bug-standby-refuses-a-repeated-upload.md) | |
| [A standby split simultaneous repeated uploads into several batches](bug-standby-splits-repeated-uploads.md) | |
| [A standby splits the repeated uploads after a silent failure](bug-standby-splits-uploads-after-a-silent-failure.md) | The open case, fixed by [drained-gateways.md](drained-gateways.md) |
| [SIGTERM did not stop some trainers](bug-stop-signal-ignored.md) | |
| [The survivor of a loss stayed in a higher term](bug-survivor-stays-in-a-higher-term.md) | |
| [Validators that missed a lost close released a workstation's other secret](bug-survivors-release-the-other-secret.md) | |
| [A suspended agent postponed its checks of missed rounds](bug-suspension-delays-checks.md) | |
| [`audit sync` ignored the age of cosignatures](bug-sync-ignored-witness-age.md) | |
| [`audit sync` ignored a witnessed head before the end of the archive](bug-sync-skips-archived-witnessed-head.md) | |
| [`audit sync` stored a checkpoint's padding](bug-sync-stores-padding.md) | |
| [A sync that no validator could serve gave no cause](bug-sync-without-a-source-gives-no-cause.md) | |
| [`audit sync` gave no verdict on a rollback across a change of validators](bug-sync-without-verdict-across-epochs.md) | |
| [The agent withheld the task from a trainer that trains until the deadline](bug-task-withheld.md) | |
| [Lazy, sparse and conjugate tensors failed each round](bug-tensors-without-plain-storage.md) | |
| [Tests that passed by their seed](bug-tests-passed-by-their-seed.md) | |
| [The count `5,000` enrolled 5 samples](bug-thousands-separator-in-count.md) | |
| [A proposed model averaged a kept tensor that it tied to a new name](bug-tied-tensor-lost-its-rule.md) | |
| [Partly open: two histories with different epochs of one number stalled the ledger](bug-two-epochs-of-one-number.md) | |
| [Trainers of unequal speed without a sample count aborted every round](bug-unknown-sample-count.md) | |
| [An unreadable `segments/` directory prevented every start](bug-unlistable-segments.md) | |
| [Unreadable epoch proofs stop the agent](bug-unreadable-epoch-proofs-stop-the-agent.md) | |
| [One unreadable model ended every scrub](bug-unreadable-model-ends-scrub.md) | |
| [A proposal of protocol 1 let its proposer choose a share key](bug-unsigned-share-key-proposal.md) | |
| [A backup that could not be restored was called intact](bug-unusable-backup-called-intact.md) | |
| [After the upgrade, audits needed the archived segments](bug-upgrade-needs-archived-segments.md) | |
| [Uploads congest the hospital's local network](bug-uploads-congest-the-local-network.md) | |
| [An outage at the upload deadline dropped punctual updates](bug-upload-lost-at-the-deadline.md) | |
| [SIGTERM did not stop a trainer within uvloop](bug-uvloop-hides-signals.md) | The fix, by [trainer-views-signals-and-ties.md](trainer-views-signals-and-ties.md) |
| [The noise ruined XᵀX of uncentered vital signs](bug-uncentered-moments-lost-whitening.md) | All, by [noise-deleted.md](noise-deleted.md) |
| [Whitened noise showed a lone patient under a full prior](bug-whitening-shows-a-dominant-direction.md) | The cost for large sites, by [the exemption of populations](bug-dominant-direction-noise-on-populations.md); all, by [noise-deleted.md](noise-deleted.md) |
| [The noise for a lone patient ruined a linear forecaster](bug-dominant-direction-noise-on-populations.md) | All, by [noise-deleted.md](noise-deleted.md) |
| [Raw means in the global matrix left a lone patient visible](bug-lone-patient-beside-raw-means.md) | All, by [noise-deleted.md](noise-deleted.md) |
| [The noise on an isolated direction kept XᵀX of equal sites ruined](bug-isolated-direction-ruins-equal-sites.md) | All, by [noise-deleted.md](noise-deleted.md) |
| [A strongly correlated prior leaves a lone patient visible in round 1](bug-lone-patient-under-a-correlated-prior.md) | All, by [noise-deleted.md](noise-deleted.md) |
| [The noise floor vanished in topic models](bug-floor-vanished-in-topic-models.md) | All, by [noise-deleted.md](noise-deleted.md) |
| [The agent needed more memory than documented](bug-agent-memory-understated.md) | |
| [The procedure for a lost model discarded training](bug-lost-model-approval-discards-training.md) | |
| [`promisecheck` did not check the resumption after an outside split](bug-promisecheck-skipped-outside-splits.md) | |
| [With an absolute `data_directory`, a damaged identity key could not be restored alone](bug-restore-with-absolute-data-directory.md) | |
| [Refusals at different times counted as a departure](bug-stale-refusals-prove-a-departure.md) | |
| [A second failure cost remote uploads their credit](bug-second-failure-in-remote-uploads.md) | |
| [A duration without a unit was read as nanoseconds](bug-unitless-duration.md) | |
| [Short or mostly positive vectors showed rare labels](bug-vectors-show-rare-labels.md) | |
| [`audit verify` accepted a forged last line in a gzip file](bug-verify-accepts-unterminated-gzip-line.md) | |
| [After the loss of a model, no backup passed `validator verify`](bug-verify-fails-after-lost-model.md) | |
| [`validator verify` read only the last `--backup`](bug-verify-ignores-repeated-flag.md) | |
| [`validator verify` refused several backups](bug-verify-refuses-several-backups.md) | |
| [`audit verify` called a copy with forged files valid](bug-verify-skips-files.md) | |
| [`/api/receipt` answered 409 after `validator status --wait`](bug-wait-ends-before-checkpoint.md) | |
| [`status --wait` returned while whole segments were absent](bug-wait-ignores-absent-segments.md) | |
| [`status --wait-rounds` returned for a validator without a share key](bug-wait-ignores-share-key.md) | |
| [A waiting change shortened the check-in](bug-waiting-change-shortened-check-in.md) | |
| [A withdrawn model proposal blocked the next one](bug-withdrawn-proposal-blocks.md) | |
| [One witness could raise a false `fork` with the keys of an ended epoch](bug-witness-forges-a-fork.md) | |
| [A share key never rotated, while every check was green](bug-failing-tasks-were-invisible.md) | |
| [The auditor panicked on a segment, and accepted what C2SP forbids](bug-c2sp-rules-and-segment-panic.md) | |
| [A workstation discarded two read errors](bug-workstation-discards-read-errors.md) | |
| [A zero-padded number in a flag was octal](bug-zero-padded-flags.md) | |
| [The test tools read a zero-padded flag as octal](bug-zero-padded-tool-flags.md) | |
| [An approved 0 selected a setting's default](bug-zero-selects-default.md) | |
| [One unread response delayed a hospital's receipts by 30 s](bug-unread-response-delays-receipts.md) | |
| [Unusable addresses, output paths, and the deployment files](bug-unusable-values-and-outputs.md) | |
