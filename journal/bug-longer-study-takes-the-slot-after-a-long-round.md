# After a long round, the longer study takes the shorter one's turns

Open, and no fix has been tried. **Found by** a model's trial of the shared trainer slot, with training times of 40 and 10 s and `check_in_timeout=80s`.

**Cause.** A study stops competing for the slot a minute after its due time, although its round may not have run yet. It should compete until a minute after that round's end.

**Expected to fail:** `agent.TestShorterStudyKeepsItsTurnAfterALongRound`.
