# An interrupted search of the log remembered a key of a lost round

- **Found by:** a model's reading of `logged-keys.cache`.
- **Symptom:** A search failed between a workstation's entry and the next opening, and a restore then lost that entry. The next search still counted
  its key as logged.
- **Cause:** The cache identifies its history by the last opening, but also held the keys after it.
- **Fix:** The cache takes keys only at an opening.
- **Test:** `operator.TestInterruptedKeySearchKeepsNoKeyOfALostRound`.
