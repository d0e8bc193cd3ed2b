# After a second replacement of its key, a hospital's workstations refused each round

**Found by** a model's trial of governance.

**Symptom.** A hospital replaced its key, accepted a larger epsilon, and replaced its key again, each time with a new `hospital_key`. Its workstations then asked for the retired key.

**Cause.** An acceptance beyond that of a former key counted only while `hospital_key` named its signer.

**Fix.** `trust.json` records that the pinned acceptance was confirmed. A workstation that never saw that, as one that is installed later, asks for `hospital accept-privacy` instead of the retired key.

**Cost.** None. A workstation that the previous release has stopped needs that command once.

**Test.** `submission.TestConfirmedAcceptanceOutlastsASecondReplacementOfTheKey`.
