# An upload flood held the close at honest gateways

**Found by** a model's run of `scenarios/upload-floods.json` on 32 idle cores. `round_s` rose from 3.0 to 30.2 s, against an allowed factor of 2. No credit was lost, and the cores were 12% busy.
All of it was the hold after the upload deadline, for 24 s and by all 13 gateways.

**Cause.** The flooders' workstations upload at every other validator, and withhold the last byte or the countersignature. Each is live for `grace_period` after its last progress, and they leave the queue two at a time.
So no honest gateway was drained before its bound.

**First fix.** Once three workstations of a remote hospital have made no progress for 3 s or have failed a draft, the gateway refuses that hospital's updates that are not countersigned.
It does so only while the hospital's validator is in service, and never once that was out of service beside one of its uploads. So a hospital that needs the failover keeps it.

| A copy with 7 hospitals of 16, 2 flooders and 1 million parameters, one run each on 4 shared cores | `close_s` without the flood | With it | Uploads of each flooder |
|---|---|---|---|
| Before | 0.8, 0.4 | 11.6, 9.1 | 423 |
| After | 0.4, 0.3 | 0.4, 0.4 | 141 |

**That fix cost credit.** In a model's trial, 40 honest workstations could not reach their running validator, and their link was slow for 20 s, long before the deadline. All gateways refused them, and 20 of 52 were credited.

**Fix.** The rule now applies only in a due phase, to three uploads that have received no byte for half of `grace_period` at that moment. It spares complete updates whose workstation has failed no draft. The trial then credits all 52, and the flood's copy still closes within 0.4 s.

**Limit.** Such workstations still lose their incomplete uploads 5 s earlier than before if their link is dead at the deadline. A liar can still hold the phase for H, by stating that it is busy or out of service.

**Tests.** `gateway.TestHungRemoteUploadsOfAHospitalInServiceDoNotHoldTheClose`, whose hold was 8.4 s, `TestEarlyStallOfRemoteUploadsExcludesNoHospital` and `TestHungRemoteUploadsCostAColleagueWithoutAValidatorNoCredit`.
