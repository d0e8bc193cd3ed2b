# A short restart strands uploads at other gateways

**Found by** a model's trial on real processes, with 380 updates of 2 MB on 100 Mbit/s. The own validator restarted 25 s and 45 s after the deadline, for less than 1 s each. Two of five runs lost credits: 383 and 293 of 392.

**Cause.** Workstations move to other gateways during the restart. `updateRemoteUploads` adds their time only while the hospital has no gateway in service, which a restart below the contact timeout never shows. The other gateways' bounds then restart without it.

**Open.** No fix was tried. Counting each failure of a busy gateway as a hospital without one would probably suffice, but changes the bounds of all validators at each restart.

**Test.** `gateway.TestUploadsThatMoveToOtherGatewaysInAShortRestartAreCredited` expects the failure. It moves all 256 uploads, and 118 are refused. If the validator stays down, none is.
