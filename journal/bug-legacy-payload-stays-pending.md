# After an upgrade, a payload of the old protocol stayed pending and got its author banned

- **Found by** a model's reading of the ledger, and reproduced in virtual time.
- **Symptom.** A second answer with an executed payload of protocol 3 got its honest sender banned for 1 s. The first copy became pending when
  its round opened again, so its holder would announce and propose a payload that the others refuse.
- **Cause.** A migrating validator is one round behind, so the pool took those payloads for the next round's: it charged them to a quota, and did
  not record them as finalized. Outside a certified block, their kind is invalid.
- **Fix.** An old kind has no quota, so the pool holds such a payload only while a block requires it.
- **Test.** `TestExecutedLegacyPayloadNeitherBansItsAuthorNorBecomesPending`.
- **Cost.** A faulty peer's payload of an old kind is dropped without a ban, and without a check of its signature.
