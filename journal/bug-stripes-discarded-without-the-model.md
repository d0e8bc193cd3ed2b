# A validator without the model received each aggregate twice

**Found by** a model's trace of a validator that had [returned on 10 Mbit/s](bug-shards-starve-the-snapshot.md), with FedAdam. Each round brought 4.7 MB of stripes and then 4.7 MB of pieces,
and each model came too late for its workstation.

**Cause.** The aggregator stored the aggregate only together with the next model. Without the base model or its optimizer's state it was dropped a second after the round,
and the validator downloaded the aggregate that it had just assembled.

**Fix.** Once the round has its result, a complete aggregate is stored without those inputs (`storeAggregate`).

**Measured** on a loaded machine. Before, the workstation had no credit in the last 7 of 9 rounds of one run. After, in two runs, it had none for 8 and 9 rounds while 30 MB of model and state arrived,
because the shards left about 3.5 MB in each. It was then credited in each remaining round.

**Cost.** None measured.

**Test.** `catchup.TestValidatorWithoutTheModelReceivesTheAggregateOnce`.
