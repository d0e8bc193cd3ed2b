# A member never got the optimizer's state if only the model fit into a round

**Found by** a model's trial of [the resumed downloads](bug-frozen-model-never-arrives.md). With FedAdam, a member earned nothing in the 10 rounds after an outage, and its link stayed full.

**Cause.** Each round fetched the whole model, too late to train, and a part of its state, which the next round abandoned. Only a missed model made the gateway finish a state.

**Fix.** A missed state counts too. After two, the gateway completes one, and then follows the aggregates.

**Cost.** A gateway that got each whole model in time now misses a few rounds once, while it completes the state.

**Test.** `light.TestGatewayReturnsToAggregatesIfOnlyTheModelFitsIntoARound`.
