# NVFlare scripts lost rounds, and ended runs kept their memory

Found by two models' trials of `fedledger-nvflare`.

| How it showed | Cause | Fix |
|---|---|---|
| A script with `set_start_method` lost every second round. One with 100 MiB of data grew by 800 MiB in 12 rounds, and each failure kept two models | An ended script ran again in the same interpreter | The process executes its command line again, at once after an update, and at the next task after a failure |
| A loop over `range(10)` was never credited as a command | Its second `receive` returned None, and the error became the exit status | An error after `send` is only logged |
| A script that sent `named_parameters()` of a tied network was always refused | The omitted twin was filled in with its old value | It follows the sent tensor |

Collecting garbage and closing NVFlare's object would have fixed only the memory. Before the restart, exit handlers run and the environment is restored.
A second trial found that it truncated a checkpoint on a thread pool, so it now also waits for pools, and up to 30 s for the script's ordinary threads.
A script that fails before its first `receive` ends the first process, which shows a mistake at once, but costs a restarted process only one round.

**Cost.** A script for one round imports its packages in each round, as under NVFlare. With PyTorch, that took 5 s on a loaded machine, and 10 to 12 s without cached bytecode.

**Tests.** `test_each_run_after_a_failure_has_a_new_process_image`, `test_failure_after_send_does_not_discard_the_update` and `test_omitted_tensor_follows_the_sent_one_of_its_tie`.
