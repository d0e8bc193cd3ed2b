# Late answers could halt a light gateway

- **Found by:** a model's reading of the [report of lost rounds](bug-lost-rounds-not-reported.md).
- **Symptom:** In a scripted test, statuses that were delayed by a round made a gateway report a conflict.
- **Cause:** All polls of an epoch had one digest, so an old answer counted against the current round.
- **Fix:** A poll carries a digest of the gateway's round, and only answers to that poll count.
- **Test:** `TestLateStatusesOfAnEarlierRoundDoNotHaltTheGateway`.
