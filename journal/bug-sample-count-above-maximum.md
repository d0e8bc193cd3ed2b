# A sample count above the enrolled maximum ended all credit

A model's trial of suspected faults found it. After a quota shrank an enrollment to 90, a workstation with 100 samples was refused in each round.

**Cause.** The agent checked in only with the trainer's full count.

**Fix.** It checks in with the smaller of the count and `max_sample_count`. The record and the log give both numbers, and the record names the command that raises the maximum.

**Test.** `TestSampleCountAboveTheEnrolledMaximumEarnsTheMaximum`.
