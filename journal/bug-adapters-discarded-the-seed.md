# The NVFlare and Flower adapters discarded a script's seed

Found by two models' trials of the adapters.

**How it showed.** A seeded `random_split` differed in each round, so the validation patients were trained on. On random labels, the ledger published a held-out accuracy of 1.0 with NVFlare, and 0.95 with Flower.

**Cause.** Both adapters seeded the global generators for each task, so that a seeded script would not repeat its own noise.

**Fix.** `fedledger-nvflare` leaves the generators alone. Flower imports an app again for each message, so `fedledger-flower` notes which generators the import has seeded, and restores those before each message.
The others, and all of them around mods, still get secret seeds. Restoring all would have repeated the noise of an app without any seed, and merely keeping the sequence would have given `evaluate` and `fit` different splits.
fedledger's rounding and noise never used the global generators.

A second trial found two more forms. A module's `default_rng(42)` or `torch.Generator` advanced between messages, so generators in the variables of the app's modules are restored too. A seed of 2²⁵ or more
counts as a secret or the time, and is not, unless it is at most 10,000 above a literal of the app's source, as a trial with 123456789 plus the site's number required. Importing again for each message was rejected on paper, because it repeats the loading of data and calls that a process may make only once.
The class `Adapter` is created after the import, so it reads the seeds that PyTorch and NumPy record (`test_adapter_keeps_a_constant_seed_but_no_secret_one`).
An NVFlare script's seed in an imported module applied only to its first run, until [each run got a new interpreter](bug-nvflare-scripts-lost-rounds.md).

A third trial found two regressions of that. A `NumPyClient` instance drew the same minibatch in each round, so instances are no longer restored. A `RandomState` with a secret seed, and `seed_generators()` after a constant one,
counted as constant and repeated an app's noise. A generator is now restored only if its seed is known (`test_client_instance_does_not_repeat_its_draws`, `test_secret_seed_is_not_restored`).
These rules are heuristics. [A process for each message](bug-flower-seeds-were-guessed.md) has replaced them and their tests.

**Cost.** Noise that a seeded script adds by itself repeats, as it does under its framework. The manual says how to prevent that.

**Tests.** `test_script_keeps_its_seed`, which replaces a test of the opposite rule, and `test_rounding_of_a_seeded_script_does_not_repeat`.
