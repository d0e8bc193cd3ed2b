# Journal

Each file records one design decision: the problem, the options with their numbers, and what failed. An entry describes the
code when it was written; [docs/](../docs) describes it now. The second column names what a later decision has replaced.

## Ledger

| Entry | Superseded |
|---|---|
| [Stable leader or rotation](stable-leader-or-rotation.md) | |
| [Leader election and timeouts](leader-election-and-timeouts.md) | The backoff for slow terms: [pacing](pacing.md#view-timeout) |
| [Payload dissemination](payload-dissemination.md) | |
| [Finality in real processes](finality-in-processes.md) | |
| [The whole validator runs on one event loop](one-event-loop.md) | |
| [Keeping curve25519-voi](signature-library.md) | |
| [Execution that no Go release can change](toolchain-independence.md) | |
| [The upgrade from protocol 1](upgrade-path.md) | |

## Rounds

| Entry | Superseded |
|---|---|
| [When a gateway seals](sealing-policy.md) | All, by [sealing-rule.md](sealing-rule.md) |
| [A sealing rule with two constants](sealing-rule.md) | |
| [The close bound and cumulative batches](close-bound.md) | |
| [Notices wait for certificates instead of listing them](deadline-notices.md) | |
| [What faulty hospitals could do to a deadline](stalled-phases.md) | |
| [An exit from recovery](failed-rounds.md) | |
| [Survivors and weights](survivors-and-weights.md) | |

## Secure aggregation

| Entry | Superseded |
|---|---|
| [Share escrow: what verifiable sharing costs](share-escrow.md) | HPKE, by [check-in-cost.md](check-in-cost.md); the limit on hints, by [check-in-admission.md](check-in-admission.md) |
| [Why punctual workstations missed the roster](check-in-admission.md) | |
| [The neighbor graph and the cost of unmasking](neighbor-graph-and-unmasking.md) | |
| [Validators share the expansion of the masks](shared-unmasking.md) | |
| [Mask expansion](mask-expansion.md) | |
| [Erasure code, fingerprints and field kernels](erasure-code-kernels.md) | |
| [The hash of updates and shards](bulk-hash.md) | |

## Models and investigations

| Entry | Superseded |
|---|---|
| [Encoding float models as integers](model-encoding.md) | The bounds on coordinates and their scale, by [clipping-and-noise.md](clipping-and-noise.md) |
| [Clipping, noise and the adaptive limit](clipping-and-noise.md) | |
| [Two things that validators cannot check](variances-and-update-digests.md) | |
| [Model retention](model-retention.md) | |
| [Federated evaluation, server optimizers and rollback](federated-evaluation.md) | |
| [Model review of the norm test and investigations, before they were built](norm-design-review.md) | |
| [How answers reach the ledger](investigation-ledger.md) | |
| [Who answers an investigation, and from what](answering-investigations.md) | |
| [Model review of the investigation code](investigation-review.md) | |
| [The sketch kernel](sketch-kernel.md) | |

## Workstations

| Entry | Superseded |
|---|---|
| [The workstation agent and its trainers](workstation-agent.md) | |
| [Workstation failover](workstation-failover.md) | The selection of a gateway, by [failover-state-machine.md](failover-state-machine.md) |
| [Failover as a state machine](failover-state-machine.md) | |
| [The standby gateway](standby-gateway.md) | |
| [Failover at full size is bound by one link](failover-throughput.md) | The wait for silent validators, by [failover-state-machine.md](failover-state-machine.md) |
| [When a countersigned batch is overdue](overdue-batches.md) | |
| [Workstations that reach only their own validator](firewalled-workstations.md) | |
| [The workstation's CPU from trained model to receipt](workstation-masking-cost.md) | |

## Governance and trust

| Entry | Superseded |
|---|---|
| [Governance: actions, replay and idle rounds](governance.md) | |
| [Changing the validators](changing-validators.md) | |
| [Sample quotas, approvals and key possession](quotas-and-approvals.md) | |
| [Keys of ended epochs, and rewritten logs](ended-epochs.md) | |
| [A lost ledger does not begin again](lost-ledger.md) | |
| [Verifying the log offline](offline-audit.md) | |
| [Outside witnesses, and what auditors lacked](outside-witnesses.md) | |

## Network, storage and operation

| Entry | Superseded |
|---|---|
| [CBOR frames on upgraded HTTP, not Protocol Buffers over gRPC](transport-encoding.md) | |
| [Links between validators: acknowledge, and dial before closing](peer-links.md) | |
| [Pacing bulk data](pacing.md) | |
| [Budgets against floods by members](flood-budgets.md) | |
| [Storage: Pebble for records, files for blobs](storage.md) | |
| [Damaged storage: batch markers, a view and quarantine](storage-damage.md) | |
| [Garbage collection: a quarter of the live heap plus 64 MiB](garbage-collection.md) | The size of the reserve, and keeping it while idle: [update-spool.md](update-spool.md) |
| [A fixed working set, and a spool for the other updates](update-spool.md) | |
| [Dashboard and metrics: computed on request, over a bounded window](dashboard-and-metrics.md) | |
| [Showing a hospital the credit that it loses](lost-credit-monitoring.md) | |

## Measurements and the demo

| Entry | Superseded |
|---|---|
| [Baseline](baseline.md) | |
| [The scenario runner](scenario-runner.md) | |
| [Where a round with a small model spends its CPU](small-model-round.md) | The library for Diffie-Hellman, by [check-in-cost.md](check-in-cost.md) |
| [The CPU of check-in, and vector curve arithmetic that lost](check-in-cost.md) | |
| [One SSE instruction made Zen 3 three times slower](sse-transitions.md) | |
| [Comparing with Flower's SecAgg+](flower-comparison.md) | |
| [Timing the commands](command-timings.md) | |
| [The demo's learning task](synthetic-task.md) | |
| [The demo's deadlines](demo-deadlines.md) | |

## Tests, reviews and structure

| Entry | Superseded |
|---|---|
| [Background reading: BFT ledgers, secure aggregation and their interaction](background-reading.md) | |
| [Deterministic simulation](simulation.md) | |
| [Testing the ledger](ledger-testing.md) | |
| [The independent promise check](promise-check.md) | |
| [Model review of the round's code](review-findings.md) | |
| [A second model review of ended epochs and stalled phases](second-review-of-epochs-and-stalls.md) | |
| [A model review of chains, standbys, share encryption, pacing and studies](review-of-the-final-protocol.md) | |
| [What the code assumes about its libraries](library-assumptions.md) | Separate test hosts, by [index-types-and-test-hosts.md](index-types-and-test-hosts.md) |
| [Index types, one virtual clock and one client](index-types-and-test-hosts.md) | |
| [The time of the tests](test-time.md) | |
| [Failures of trainers, unedited apps and real files](trainer-failures-and-real-files.md) | |
| [Invitations, encrypted keys and supplied files](hospital-setup.md) | |
