# The agent withheld the task from a trainer that trains until the deadline

A model's trial of round periods found it. A trainer that followed the manual and asked a few seconds after the roster got no task, and
its record blamed its training.

**Cause.** The agent took the shorter of the last two runs as the time that a run needs. A run that lasts until `task.deadline` takes nearly the
whole round, so any later start seemed too late.

**Fix.** A task is withheld only after a late update, and not if one of the last two runs ended within a twentieth of its duration of its deadline.
A task that was withheld or never requested has its own reason, and does not count as training that does not fit.

**Test.** `TestTrainerThatTrainsUntilTheDeadlineGetsATaskAfterADelay`.
