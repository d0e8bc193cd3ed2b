# An outage at the upload deadline dropped punctual updates

**Found by** a model's trial of outages. Two of four validators restarted 0.25 s after the deadline, and 4 of their 6 punctual updates
were `late`. A suspension of all validators for 4 s had the same effect.

**Cause.** An update is lost with the process until its batch is delivered, and with the connection until it is countersigned. The second
upload was late, and the refusals of f+1 other validators were final.

**Fix.** For 4 s after a restart within the phase or a suspension of over 2 s, a gateway accepts uploads and, if its hospital has missing
workstations, announces work. Those 4 s start once a quorum hears it, and an upload that begins in them may take the rest of the grace period.
A workstation whose own gateway has lost its update retries there until a validator proves the end of the round. It asks [at intervals](bug-lost-upload-delays-the-next-check-in.md).

The first form of the fix still lost credit in four ways. The workstation gave up after `grace_period`, which does not run without a quorum.
An upload was dropped after the 4 s. A light gateway refused the upload. And on real processes, validators closed while a restarted light
gateway still stated no round; after an outage they now wait for such a one.

**Cost.** The phase can use more of its grace period, in which that gateway also accepts a late update. A workstation whose
gateway stays down learns `late` up to one such interval after the end of the round.

**A limit, not a fault:** a hospital's only gateway stays down beyond the grace period while a quorum runs. No promise covers that. Credit needs a healthy
hospital, whose validator is in the connected quorum and whose link carries the last batch within `grace_period`, and the update has no receipt.
Two promises forbid a longer wait: f hospitals cannot hold a phase past the grace period, and a restart moves no deadline. The others cannot tell this
gateway from one that never returns. `deadline.TestUploadAtAGatewayThatMissesTheGracePeriodIsLate` requires the end of the round and the refusal.
It replaces an expected failure with the same steps, which required a receipt. Beside a standby the loss [was a fault](bug-standby-refuses-a-repeated-upload.md).

**Tests.** `deadline/resumption_test.go`, `deadline/repeated_upload_test.go` and `failover/lost_upload_test.go`.
