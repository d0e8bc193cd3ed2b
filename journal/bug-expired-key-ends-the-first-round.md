# An expired share key ended the first round after a restart

- **Found by** `TestStoredConsortiumOfVersion2` under the race detector, once its archive was more than a day old.
- **Symptom.** The validators aborted the open round as idle a few seconds after their start, before the agents had started.
- **Cause.** The [rotation in a pause](bug-share-key-outlives-a-pause.md) waited only for `check_in_timeout`, and the keys had expired during the shutdown.
- **Fix.** It waits for 1/96 of `share_key_lifetime`, up to 15 minutes, if that is longer. A round with check-ins rotates at once, as before.
  A model's trial of the fix found the need for that limit: a paused round ends hourly, so a key with a lifetime above 96 hours never rotated in a pause.
- **Tests.** `node.TestExpiredShareKeyDoesNotEndTheRoundRightAfterARestart`, `TestShareKeyWithALongLifetimeRotatesDuringAPause`.
- **Cost.** On an idle ledger, an expired key stays for 15 minutes after a start or the last round.
