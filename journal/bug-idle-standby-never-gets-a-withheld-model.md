# An idle standby never got a model that its validator withheld

**Found by** a model's run of `standby-liars`, which hung while it waited for that standby.

**Cause.** The standby left its validator only while a client waited. A validator that kept stating that the model was about to arrive held even such a client for ever.

**Fix.** The timeouts of [the local source](bug-standby-doubles-the-download.md) apply to an idle standby too, and a promise holds for a time that follows from the approved rate.
An idle standby still waits for a validator that has yet to open the round, [whose link a second download would share](bug-idle-standby-duplicates-the-model-download.md).
The failed validator is left out of the next sources, or it cost another second.

**Cost.** A validator that takes over a minute, plus ten times the model's time at its approved rate, now shares its link with its standby's download.

**Test.** `light.TestFaultyLocalSourceCostsAStandbyOneTimeout`.
