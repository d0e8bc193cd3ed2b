# After a long round, the longer study took the shorter one's turns

- **Found by** a model's trial of the shared trainer slot, with training times of 40 and 10 s and `check_in_timeout=80s`.
- **Cause.** A study stopped competing for the slot a minute after its due time, although its round had not run yet.
- **Fix.** No timer is left. A study competes until it is paused, left or ended, or its trainer has exited or lets a task pass.
- **Cost.** The longer study's turns stay short while the shorter one is in a backoff.
- **Test.** `agent.TestShorterStudyKeepsItsTurnAfterALongRound` failed before. It runs without [overlap](trainer-overlap.md), which would hide the fault.
