# A padded certificate blocked a restarted light gateway

**Found by** a model's trial of faulty validators and members against the peer protocol.

**Symptom.** A faulty leader ordered a member's batch with an acknowledgement of 2.5 MiB. After a restart, the member's gateway could not read its own head, and credited nobody else in that round.

**Cause.** Only the gateway bounded an acknowledgement's bitmap, and the ledger did not.

**Fix.** In protocol 4, a certificate with a bitmap beyond the largest group is invalid.

**Test.** `TestCertificateWithAPaddedAcknowledgementIsInvalid`.
