# Flower's `server_round` was the ledger's round number

Found by a model's trial of the adapters.

**How it showed.** A study's app got 7, 8 and 10, so its halving learning rate gave the model 0.0063 instead of 0.4375.

**Cause.** The adapter passed the task's number, which counts aborted rounds and those of other studies. The same dictionary replaced an app's own `seed` by the task's.

**Fix.** It is the count of applied rounds plus 1, and the task's seed is only a default.

**Cost.** After an abort or a rollback, an app sees a `server_round` again.

**Test.** `test_server_round_counts_applied_rounds_and_the_app_keeps_its_seed`. `test_flower_client_is_trained_and_keeps_its_metrics` now gives its task of round 3 two applied rounds.
