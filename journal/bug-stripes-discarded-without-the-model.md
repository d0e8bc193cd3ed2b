# A validator without the model received each aggregate twice

**Found by** a model's trace of a validator that had [returned on 10 Mbit/s](bug-shards-starve-the-snapshot.md), with FedAdam. Each round brought 4.7 MB of stripes and then 4.7 MB of pieces,
and each model came too late for its workstation.

**Cause.** The aggregator stored the aggregate only together with the next model. Without the base model or its optimizer's state it was dropped a second after the round,
and the validator downloaded the aggregate that it had just assembled.

**Fix.** Once the round has its result, a complete aggregate is stored without those inputs (`storeAggregate`).

**Measured.** One run each, on a loaded machine. Before, the workstation had no credit in the last 7 of 9 rounds. After, it had none while 30 MB of model and state arrived,
which took 8 rounds because the shards left about 3.5 MB in each, and was credited in the ninth. The run ended there, so the trial's script, which asks for two credits, still failed.

**Cost.** None measured.

**Test.** `catchup.TestValidatorWithoutTheModelReceivesTheAggregateOnce`.
