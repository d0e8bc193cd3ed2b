# An upload flood held the close at honest gateways

**Found by** a model's run of `scenarios/upload-floods.json` on 32 idle cores. `round_s` rose from 3.0 to 30.2 s, against an allowed factor of 2. No credit was lost, and the cores were 12% busy.
All of it was the hold after the upload deadline, for 24 s and by all 13 gateways.

**Cause.** The flooders' workstations upload at every other validator, and withhold the last byte or the countersignature. Each is live for `grace_period` after its last progress, and they leave the queue two at a time.
So no honest gateway was drained before its bound.

**Fix.** Once three workstations of a remote hospital have made no progress for 3 s or have failed a draft, the gateway refuses that hospital's updates that are not countersigned.
It does so only while the hospital's validator is in service, and never once that was out of service beside one of its uploads. So a hospital that needs the failover keeps it.

| A copy with 7 hospitals of 16, 2 flooders and 1 million parameters, one run each on 4 shared cores | `close_s` without the flood | With it | Uploads of each flooder |
|---|---|---|---|
| Before | 0.8, 0.4 | 11.6, 9.1 | 423 |
| After | 0.4, 0.3 | 0.4, 0.4 | 141 |

**Limit.** A liar can still hold the phase for H, by stating that it is busy or out of service.

**Tests.** `gateway.TestHungRemoteUploadsOfAHospitalInServiceDoNotHoldTheClose`, whose hold was 8.4 s, and `TestHungRemoteUploadsCostAColleagueWithoutAValidatorNoCredit`.
