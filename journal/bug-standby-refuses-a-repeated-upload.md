# A standby refused the updates of a validator that crashed at the deadline

**Found by** a model's comparison of a [known limit](bug-upload-lost-at-the-deadline.md) with the promise that workstations earn in every round in which either own gateway works.

**Symptom.** On real processes, a workstation uploaded 0.8 s before the deadline. Its validator was killed or suspended 0.3 s after the deadline, with the shards
in transit. The outcome was `late` beside a working standby. Without the signal it was `finalized`.

**Cause.** Only a gateway that had itself restarted accepted uploads after the deadline. The standby could not tell the second upload from a late one.

**Fix.** `BeginUpload` has `IsRepeated`. A workstation sets it at an own gateway if one of those has failed or is silent after the last byte of the update,
and has not refused it. A standby accepts such an upload until the phase ends. The validators [wait](bug-short-gateway-crash-loses-credit.md) for the crashed gateway
meanwhile. With the same script, a kill at +0.3 s and suspensions at −0.3, +0.3 and +1.5 s each end as `finalized`.

A standby that accepts every late upload would need no field. But each slow trainer would then send a batch over the link that its validator's last batch needs.

**Cost.** The request has one more element, in protocol 4. The claim cannot be verified, so a faulty workstation can earn with an upload in the grace period
at its own standby, and add a batch there. Other gateways ignore the claim, and the grace period is as long as before.

**Not covered.** An update whose last byte had not reached the crashed gateway, and a serving standby that crashes after the deadline beside a returned validator.

**Tests.** `deadline/standby_upload_test.go`, `failover/repeated_upload_test.go` and `workstation/repeated_upload_test.go`.
