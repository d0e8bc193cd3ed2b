# The benchmark's report misstated the tail

**Found by** a model's reading of the runs of `ten-times` and of a validator on a slow link.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The independent checker refused every run of `ten-times` | An external validator that did not answer for 0.2 s was listed as faulty, which also excused its workstations and left it out of the times | An outage that ends, of a process without a fault in the scenario, is reported as `unresponsive_s`, and the process stays healthy | `runner.TestBriefOutageOfAnExternalValidatorIsNoFault` |
| `round_s` was 201 s for a round of 130 s | A receipt after the deadline lengthens both `ingest_s` and `close_s` | `net_round_s` counts that time once. `round_s` stays the sum of its parts, which readers of the report check | `report.TestNetRoundCountsTheTimeAfterTheDeadlineOnce` |
| A validator that never served a round did not lengthen `close_s` | Its next opening stood in for the missing time, although a validator opens the next round before it serves the result | The first later round that it served stands in, unless it skipped the result through a snapshot | `report.TestCloseIncludesAValidatorThatServesOnlyALaterRound`, which gave 3 s for 38 before |
| Only the last round had the time to the next model | Only then do workstations download it | `tail_s` ends when each healthy hospital's gateway holds it, and in the last round includes the workstations' downloads | `report.TestTailEndsAtTheLastHealthyHospital` |
