# Review of the tests that changed with relays, uploads and downloads

A model that had written none of the changes read the diff from 46c444ff to 168d17a1 of each existing test, mutation and checker that lost a line, and of the guarantees.
It continues [the review up to 74d482c0](review-of-tests-changed-for-protocol-6.md). No existing scenario changed.

A verdict without a run is from reading alone. It ran the tests of the first table and those of standbys, and no mutation, scenario or sweep.
It did not read the new tests as a whole, the recorded ledger or the values of the golden vectors.

## Restored

Each of these passes.

| Change | What was lost | Now |
|---|---|---|
| The test of shared levels was replaced by one that compares levels | That the step of tensor 10,001 is not clipped in the next round | `model.TestLargeStepAfterTenThousandTensorsIsNotClipped` has the former data and assertion |
| `relay.TestOnlyMissingFragmentsAreSentDirectlyAndOnce` | That one validator's reports do not end the use of relays, and that an early report gets no fragment | It requires both. Reports need no probe now, so the early one precedes the first piece |
| `light.TestHospitalDownloadsEachModelOnce` looked only at the disk | That the gateway serves the model. Its wait also returned without an error after 3 minutes | A client must get the model within 1 s, and the timeout fails |
| Five tests of Flower's seeds were deleted with their heuristic | That `seed_generators()` overrides a constant seed, on which an app's own noise depends | `test_seed_generators_overrides_a_constant_seed` |
| `test_run_config_argument` passes its client as an object | That `--run-config` reaches a named app | `test_run_config_argument_reaches_each_process` |
| `audit.TestRandomHistoriesAreValid` draws one more kind of change | Its former random sequence | Not kept, but run once on the new code |

The known issue of quoted rows between tabs had no test. `test_quoted_rows_between_tabs_are_one_patient_without_the_option` expects that failure.

## Weaker, and not restored

The former assertion contradicts the product in each case.

| Test | Before | Now |
|---|---|---|
| `gateway.TestLocalNetworkThatOutlastsTheBoundCostsNoCredit` | It expected the failure of a slow local network with default settings | It approves the rate first. Another test expects the failure without an approval, which [stays a known issue](bug-slow-local-network-costs-credit.md) |
| `test_stray_quotes_drop_no_patient` | With noise, two stray quotes between commas dropped no patient | They do without `--quoting none`, which is a known issue. [The opposite case](bug-rows-decided-the-quoting.md) passes instead |
| `test_adapter_keeps_a_constant_seed_but_no_secret_one` | A constant seed also applied to an app in the trainer's own process | That is a known issue for a task loop, a closure and a notebook |
| `round.TestFaultyHospitalsAloneChangeNoFormatAndRepeatNoRound` | f hospitals changed no format | They can mark frozen tensors as intermittent, which can end a small model's packing. `TestDigitsOfIntermittentTensorsAreBoundedUnlessAnHonestHospitalNeedsThem` bounds the elements |

**One promise has gained a condition.** The credit of a punctual workstation now also needs a local network that meets its approved rate, or else 500 Mbit/s.
The product failed there before too, but that counted as a bug. The other changes to the guarantees promise more.

## The rule has changed

| Test | Verdict on its successor |
|---|---|
| `relay.TestRelayTakesNoPieceAfterTheDeadline` | A relay takes pieces for 2·B longer, with a third of the budget. Both limits have a test |
| Two tests of giving up the relays, and two mutations | Relays are no longer given up. Forty seeded schedules bound the batch's time instead, and five faults its cost |
| `gateway.TestPauseOfALongBatchFollowsTheTimeOfTheRequests` | With 38 of 40 updates the pause is 5 s instead of 10, since the batch can be replaced. The 10 s hold with 20 updates, and all values are exact |
| `aggregator.TestValidatorOnASlowLinkExchangesOnlyStripes` | Its former case requires a repair in the idle time before the close. Sums, and requests after the close, still fail it |
| `light.TestGatewayThatCannotCatchUpStopsHoldingDownloads` | The same 31 s, with heartbeats. In a full partition the gateway sends no refusal, and `workstation.TestModelIsDownloadedElsewhereOnlyWithoutProgress` has the workstation leave |
| `light.TestStandbyAsksItsOwnValidatorForEachModelFirst` | A standby may leave a validator that withholds the model. New tests bound the bytes and the delay |
| `round.TestUncreditedUploadsPauseAStudy` | An assertion now, with the agents' reports. The simulator sends none, so no sweep covers them |
| The simulator's `isQueryPaid` | It admits another round after a roster without a credit, and no longer admits the query's end there |
| `workstation.TestNoUpdateLeavesWithoutNoiseAndASavedCharge` | A charge that is not saved is refunded, and the test also requires that no update leaves |
| `submission.TestQuorumCannotFakeOrReplayAnAcceptance` | Stricter: an upgrade without noise needs a signed acceptance |
| The limit on norm levels | 25,000 instead of 10,000, which a test shows to exceed any manifest |

## As strict or stricter

- Ten further expected failures became assertions with the same or a harder workload. That of spread uploads has a limit of 9/8 instead of 3/2.
  The standby's has a larger model, and allows 0.5 s instead of a quarter more.
- `gateway.TestUploadLimitUsesSlowLinksAndSparesAFullOne` no longer counts its 100 trickling uploads, so its limit of 128 means 228, for 356 before.
- `gateway.TestNoRequestSequenceEndsAGatewayOrChangesTheSum` keeps its 12 seeds, and `simulation.TestFaultyRelaysCostNoCredit` its leads. Both have more.
- `nodetest.LimitDownlink` exempts the messages between a gateway and its standby, which use their local network.
- The benchmark's runner waits for a standby whose validator withholds data, and counts a briefly unresponsive validator as healthy. The formula of `round_s` is unchanged.
- The other mutations, fixtures and the simulator's check of an epoch follow moved lines and new types.

## The manual

Each test that the manual names exists. Each row of the known issues but the last names a test that expects its failure, and each such test is in a row or in the guarantees.
