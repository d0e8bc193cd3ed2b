# A light gateway with a hung disk stayed ready

**Found by** a model's trial that checked clients' histories under disk faults.

**Symptom.** With `fsync` blocked, a member's gateway reported ready but never served the model. Its workstations asked the healthy standby only
after 60 s, and were late.

**Cause.** A verified model became available only after its synced write, and readiness ignored the disk.

**Fix.** The gateway serves a model from memory until it is written, and starts no second write beside a pending one. It is not ready while a
read or write has lasted 5 s longer than the model takes at 100 Mbit/s, so its workstations move to the other own gateway.

**Tests.** `light.TestGatewayWithAHungWriteServesModelsAndIsNotReady` and `TestGatewayWithAHungReadIsNotReady`.
