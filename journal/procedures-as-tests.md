# The manual's procedures as tests

Each runs on real processes, on a ledger with the study `default`, a study with an optimizer, a query with its answer, and one that waits for a consent.
Afterwards each workstation must be credited in both studies, both queries must have the exact answer, and the auditor must accept the log.

The `bash` blocks of recovery.md run unchanged. The other steps are prose, so a script quotes each command, and `TestScriptsAndPagesHaveTheSameCommands` compares the two sets.
Blocks for those steps were rejected: the faults that they need, such as deleted blobs, do not belong in a manual.

Scripts are in `cmd/fedledger/testdata`. `TestProceduresOnALedgerWithStudies` runs those of `procedures/`.

| Procedure | With studies and queries | Only without |
|---|---|---|
| Restore a backup; export your own log; verify the restored ledger | `TestRecoveryWalkthroughOnALedgerWithStudies` | |
| If a quorum loses its data | The same, and `procedures/lost_validator_data.sh` | Changed validators: `lost_changes.sh`. No ledger at all: `total_loss.sh` |
| Two certified histories | `procedures/two_histories.sh` | Step 6, for light gateways: `lost_rounds.sh`. Another epoch: `abandoned_epoch.sh` |
| A round is stalled | `procedures/stalled_round.sh`; step 3 in `lost_optimizer_state.sh` | |
| The current model is lost | `procedures/lost_model.sh`, each of the three steps | |
| The optimizer state is lost | `procedures/lost_optimizer_state.sh` | |
| The disk is full | `procedures/full_disk.sh`, with a limit on the size of a file | |
| A hospital is found guilty | `procedures/guilty_hospital.sh` | |
| The ordered halt | `procedures/ordered_halt.sh`, with a stuck round and `end-halt`. `TestUpgradeAfterAHalt` replaces the binaries | |
| Unequal protocol versions; the round in progress | `TestStoredConsortiumOfVersion5` opens stored studies | `TestRollingUpgrade` |
| A clock is wrong | None | None on real processes, because a test cannot set one process's clock portably. `round.TestFalseClocksKeepTheAgreedTimeInTheHonestRange` has the rule |

`TestUpgradeAfterAHalt` and `TestRollingUpgrade` need earlier binaries, so `make test-upgrade` runs them.

The clock's procedure ran once outside the tests, with two studies and three of four validators ahead by 3 s, 20 s and 15 minutes.
`doctor` warned at the first and failed at the others. After the correction it passed, the agreed time followed, and the log verified.

**What the runs corrected.** A first rewrite sent the reader to `governance show --study`, which does not exist, and a second to `study show default`, which is refused.
The example of a quorum's loss now pauses each study for the backups. The halt's page says that the study of a stuck round stays paused afterwards.
The run of a lost model showed that [`doctor` missed it between the study's rounds](bug-doctor-misses-a-lost-model-between-rounds.md).

**Cost.** The nine scripts run in parallel. Together on three cores of a busy machine, the longest took 156 s.
