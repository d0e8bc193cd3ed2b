# The lineage stated a configuration with which nobody had trained

**Found by** a model's trial of the clients. If the configuration changed between a repeated round and its repetition, the agents resent the updates of `lr=1`, and `audit lineage` stated `lr=5`.

**Cause.** The lineage took the applied round's configuration. The ledger keeps the repeated one only in a task that it issues at the end of the repeated round. A later change, a pause, and a ledger without tasks all bypass that.

**Fix.** The auditor follows the agent's rule: a workstation that a repeated round has credited holds that update until a round of the study is published or fails, or the model, its manifest or the trainer changes.
The step states the configuration of those updates. If other workstations have trained with a later one, it states that, and the others as `earlier_configurations`.

**Option not taken.** The ledger could freeze the configuration until the next published round. That changes execution and the snapshot, and while rounds abort, no vote could correct a value that makes trainers fail.

**Limit.** A workstation that has lost its disk trains again, which the log does not show.

**Test.** `audit.TestLineageStatesTheConfigurationOfRepeatedUpdates` failed before.
