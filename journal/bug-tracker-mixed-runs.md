# `fedledger-track` mixed two studies, and refused two flags

Found by a model's trial of the trackers.

**How it showed.** A study named `ledger` shared the run of `default` and wrote nothing, `--study default` made a second run, and `--last` and `--after-round` always failed.

**Cause.** The run's name was the flag's value or `ledger`. The tracker appended its own `--last` and `--after-round` to the user's.

**Fix.** `default` always has the run `ledger`, and the other is `study ledger`. The tracker reads both flags itself, as its first round.

**Test.** `test_flags_select_the_run_and_its_first_round`.
