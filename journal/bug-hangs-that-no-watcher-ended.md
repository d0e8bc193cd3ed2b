# A trainer could hang without a restart

**Found by** a model's reading of the manual, which promised that a hang costs one round, and excepted two kinds.

| Symptom | Cause | Fix |
|---|---|---|
| A hang in a `receive_tasks` loop cost every later round | Only `run_trainer` watched its runs | A `for` loop gets the same watcher. No exception can leave its body without ending it, so it is only restarted, and not before its deadline |
| So did native code that hangs while it holds Python's global lock | The watcher and each signal handler need that lock | A watchdog that needs none, see below |
| A process that the script had started before `import fedledger` outlasted the restart | All children at the import counted as those of an entry point | Those of a `subprocess.Popen` object count as the script's |

A caller of `next` may never ask for another task, and a loop in a notebook or a second thread is not what the command line starts. Neither is restarted.
A loop whose first run fills a cache would be late after every restart, so its timeout doubles until a run ends by itself.

**Regression.** A model's trial found that a script whose iterator was in a variable was restarted during its work after a `break`, and so trained again without end. Only a collected generator learns of a `break`.
A thread now ends the watch once the caller's frame has left the statement (`test_work_after_a_loop_is_not_watched`, which failed before).

The same trial found a loop restarted during its work after `send`, because its agent had restarted or its update was late. A loop is now restarted only while its frame is inside the statement, and after an agent has answered that the task without an update,
or the next one, has ended. A lost connection is no answer (`test_loop_is_restarted_after_send_only_for_a_missed_task`, which failed before).

## A restart without the lock

The process must keep its ID, because a container or a service manager watches that. So only one of its own threads can restart it, and that must call `execve` without running Python.

| Option | Obstacle |
|---|---|
| Another process kills the trainer and starts it again | The ID changes, and a container ends with its first process |
| The first process stays as a supervisor | The script has loaded its data before it calls the package, so that would happen twice |
| `faulthandler`'s timer | It can only exit |
| A C function as a signal's handler or a thread's start | It gets one argument, and `execve` needs three |
| An extension module | The package is pure Python |
| **A chain of `makecontext` contexts** | Chosen. One `ctypes` call releases the lock and runs `poll`, `connect`, `send`, `poll`, `poll` and `execve` |

A Python thread replaces the chain each second, and cancels the old one by emptying its paths. A chain therefore asks the agent only after 2 s without the lock, and restarts only `restart_timeout` after the task has ended. A long native call inside its round is left alone.

A model's trial found two false restarts: a long native call just after a loop, and any run with gevent's patches, whose only thread the chain blocked. A restart of a healthy program is worse than the hang, so two rules now exclude the kind.
A chain exists only during a call of `train`, whose end waits for its cancellation. And it is started only from a thread that the C library reports as another than the trainer's.
Its last step also needs a live agent's answer, so final work after a study's end is left alone (`test_native_call_after_the_end_of_the_study_is_not_restarted`). A hang whose timeout ends while the agent is down is then not restarted.

**Still open.** A loop therefore has no such watchdog. It worked, but a script can leave a loop without running any code of the package, and no chain can inspect its frames.
`test_hang_of_a_loop_that_holds_the_lock_costs_one_round` expects that failure.

**Cost.** One short-lived thread a second during a run. It needs Linux with the 64-bit GNU C library, and has run only on amd64. A loop that is merely 10 s late loses its memory, unless it passes `restart_timeout=None`.

**Tests.** `test_hang_costs_one_round` in `python/tests/test_hangs.py`, and the `shell` case of the workers in `test_trainer_process.py`, failed before.
