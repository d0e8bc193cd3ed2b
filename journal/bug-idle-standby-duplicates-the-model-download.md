# An idle standby downloaded each model beside its validator on a slow link

- **Found by** a model, which ran `simulation.TestStandbyRepeatsNoLateBatchOnASlowLink` with 60 other seeds.
- **Symptom.** With seeds 12, 16 and 43, a validator behind 20 Mbit/s still lacked retained models 60 s after the last round.
- **Cause.** The standby asked its validator for the next model first, but turned to other hospitals after 1 s, or at once if the validator had not opened the round.
  That download delayed the validator's stripes until it needed whole models and aggregates too.
- **Fix.** While no workstation waits for the model and its validator is reachable, the standby asks only that validator, once it has opened the round.
  A refusal or a false answer ends the restriction. With seeds 0 to 59, both schedules of that test now end after at most 23 s, where nearly all took 59 s or more.
- **Test.** `simulation.TestIdleStandbyWaitsForTheModelOfItsValidator`.
- **Cost.** If the validator is reachable but supplies no model, the standby's download starts only with a workstation's request.
