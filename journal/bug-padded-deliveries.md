# Padded shard deliveries held a gigabyte of memory

**Found by** a model's trial of faulty validators and members against the peer protocol.

**Symptom.** 78 deliveries of one validator, each with a proof of 13 MiB, grew an honest validator by 1,160 MiB.

**Cause.** A delivery whose parent is unknown waits unverified, and only the message limit bounded its proof, fingerprints and evidence. A pointer into
the delivery also kept all of it after its shard was released.

**Fix.** Those fields are bounded by their true sizes before the delivery gets a slot, and the manifest is copied. The same run then grew by 155 MiB.

**Test.** `TestPaddedDeliveryIsNotHeld`.
