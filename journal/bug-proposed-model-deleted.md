# A proposed model was deleted after one round

**Found by** a model's trial of rounds and studies.

**Symptom.** One round after `governance propose model`, no validator had the model, so it could be neither exported nor restored.
If an exported model was proposed again with other tensor rules, a rollback restored the earlier rules, and the pinned original could not be restored.

**Cause.** Retention required digests, and took the recent ones from the rounds' results, which name the discarded trained model and not its
replacement. Of several entries with one digest it kept only the newest, and `propose rollback` fell back to any older one. A step that
left the digest unchanged also overwrote the optimizer state and the count of the earlier round.

**Fix.** Protocol 4 retains entries: each recent one, each replacement, and the first of a pinned digest. Each applied round has its own entry,
and an entry records the round that ended it. `propose rollback` selects only the entry of the requested round. It refuses a digest with
several states, and a round whose entry protocol 3 may have deleted.

**Tests.** `TestProposedModelStaysRetained`, `TestEntryOutlastsALaterOneWithItsDigest`, `TestStepsThatKeepTheDigestKeepTheirOwnState`,
`TestRollbackSelectsOnlyTheEntryOfItsRound`, `TestRollbackRefusesADigestWithSeveralStates`.

**Follow-up.** A model's trial of the fix found two needless refusals. A rollback of protocol 3 was taken for a deleted replacement
(`TestRollbackOfProtocol3CanBeUndoneByALaterRound`), and a discarded result whose file was proposed again had no name left. It is now `DIGEST@ROUND`
(`TestRollbackAcceptsADigestWithItsRound`).

**Cost.** A change of execution, and one more model file for each applied model proposal. Models that protocol 3 deleted stay deleted.
