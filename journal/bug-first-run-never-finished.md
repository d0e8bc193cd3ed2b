# A first run that is longer than a round never finished

- **Found by** a model's trial of the agent's fixes, before a release.
- **Symptom.** Without `sample_count`, trainers that build a cache once were ended in every round, and never earned.
- **Cause.** The [timeout of such a run](bug-round-without-check-in.md) was constant. It cannot be removed, because runs that all hang would stall the round.
- **Fix.** The timeout doubles after each run that exceeds it.
- **Test.** `TestFirstRunLongerThanARoundFinishesInALaterRound`.
- **Cost.** A trainer that hangs in each run before its first update is ended later each time.
