# Other validators' refusals ended an upload during an overload

**Found by** a model's trial of the fix in [bug-overload-costs-credit.md](bug-overload-costs-credit.md).

**Symptom.** Four validators with 1,000 workstations and two mask layers on one core credited 306, 414 and 157 updates in three runs, and aborted two of the rounds.

**Cause.** After f+1 other validators had refused an update as late, its workstation waited only one grace period, although the overload had paused that.

**Fix.** It also waits for the longest pause, as long as its own gateway holds the update and sends heartbeats. One further run credited all 1,000,
but the machine was less busy then, and that build had other fixes too.

**Test.** `TestRefusalsOfOthersDoNotEndAnUploadAtAnOverloadedOwnGateway`.
