# The runner's test of a stall raced with the contact timeout

- **Found by** a run of the process tests on a loaded machine.
- **Symptom.** `TestPartitionWithoutAQuorumStallsWithTheValidatorsStatus` failed once, and passed 51 repetitions.
- **Cause.** It required `ready=true` after a stall of 4 s, but validators rightly stop being ready 5 s after a partition. A stall timeout of 4.8 s
  already printed `ready=false`. The failed run's output was not kept, so this cause is likely and not shown.
- **Fix.** The test waits 10 s, and requires the settled status with its phase.
