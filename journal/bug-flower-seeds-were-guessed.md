# The Flower adapter guessed which seeds are constant

**Found by** four models' trials of the [earlier fixes of seeds](bug-adapters-discarded-the-seed.md). Each correction broke the next case: a seed that was not restored gave `evaluate` and `fit`
different splits and a held-out accuracy of 0.97 on random labels, and one that was restored wrongly repeated an app's secret noise.

## Cause

All messages shared one import, and the adapter restored the generators whose seeds looked constant. No rule on a seed's value can tell a constant from a secret.

In Flower 1.42, `SubprocessExecutor` starts a process for each message, and `run_clientapp` imports the app there. It returns the context, also after an exception, and nothing else persists.
`start_client` keeps an instance or a `client_fn` in one process for all rounds.

## Fix

Each message gets a new interpreter, and the guesses are deleted. A small supervisor between the trainer and that worker ends it and its descendants when the trainer is killed or the round is interrupted,
also in a native call. The model and the reply pass through pipes, so the socket still writes no model file. Mods keep their secret seeds.

| Design | Verdict |
|---|---|
| Fork after the import | Rejected on paper. It copies each secretly seeded generator, so noise repeats, and it breaks CUDA and threads |
| Import twice, and restore the generators that agree | Rejected on paper. It must still find each generator, and misses other state |
| For an object, import the module that has it | Rejected on paper. It would lose in silence what the script has set, such as a noise level |
| For an object, run the script again up to `run_task` | Chosen, if the script has no code of its own for a task |

Instances and closures keep one process with secret seeds, as in the last release, since a SuperNode cannot run them either. So does the app of a notebook or a test runner,
whose command line is not the trainer's, and of a script whose second run fails. A `ClientApp` then gets a warning.

A model's trial found two regressions of the first version. A script's own code around `run_task` ran in each worker too, so a saved cursor advanced three times and a lock blocked each round.
Such a script now keeps one process, with the warning. A named instance was imported twice, first only to learn its type. That first worker now serves all its messages, [also after an interruption](bug-late-round-replaced-an-instance.md).
The cases `callback` of `test_client_that_no_supernode_can_run_keeps_its_process` and `test_named_instance_is_imported_once_for_all_tasks` show them.

## Cost

Seconds for one task with an app that only returns its input, in three runs on two cores of a shared machine. A task is two messages.

| App | Command, before | After | Socket, before | After |
|---|---|---|---|---|
| NumPy, 4 kB | 0.6 to 0.7 | 1.9 to 2.2 | below 0.01 | 0.7 to 0.9 |
| PyTorch, 4 kB | 2.9 to 3.1 | 5.9 to 7.0 | 0.01 | 3.7 to 4.0 |
| PyTorch, 400 MB | 5.2 to 6.7 | 11.5 to 12.6 | 1.0 to 1.8 | 8.6 to 10.0 |

On the socket, the first import had 3 s between two tasks. Data that a module loads is loaded for each message, and a split without a seed differs between them, as on a SuperNode.
PyTorch's unseeded generator has its own 32 bits again, so an app's own noise needs `seed_generators()`, as the manual says.
The branches for Windows and macOS have not run there, and nor has CUDA.

## Tests

`test_message_processes.py`. `test_script_configures_the_app_of_each_message` failed before the fix. It and `test_constant_seeds_repeat_in_each_message_and_secret_ones_never` replace the five tests of the guesses,
one of which expected a failure. `test_run_config_argument` now passes its client as an object, because it reads a variable of its own process.
