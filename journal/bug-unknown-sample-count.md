# Trainers of unequal speed without a sample count aborted every round

A model's trial of clients found it. With the default configuration, one trainer of 1 s and three of 40 s aborted a round every 30 s.

**Cause.** The fast workstation checked in at each opening. The roster then failed, and the round's end stopped the other runs before they had
reported the count that a check-in needs.

**Fix.** A run without a known count no longer ends with its round. It gets `check_in_timeout` plus the longer of `submit_timeout` and
`round_period`, and the agent keeps its count. Checking in with a guessed count would have paid the hospital for the wrong number.

**Test.** `TestSlowTrainersWithoutSampleCountLoseOneRound`.

**Cost.** Such a first run now has that timeout also while its round waits for a check-in.
