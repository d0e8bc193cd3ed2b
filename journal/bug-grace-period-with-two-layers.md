# With two mask layers, the grace period covered fewer than 16 faulty workstations

- **Found by** a model's trial that paused workstations one after another around the upload deadline.
- **Symptom.** With 5,000,000 parameters, 9 paused workstations cost their punctual colleagues the round.
- **Cause.** Each one forces another draft. Its countersignatures need new evidence, and its timeout allows for that, but the grace
  period did not.
- **Fix.** In a round with two layers, the grace period of the uploads grows by twice the evidence time for each of 16 drafts. A
  workstation waits as long for its gateway. A shorter timeout was rejected, because it would drop slow honest workstations.
- **Test.** `gateway.TestSixteenFaultyColleaguesCostNoCreditWithTwoMaskLayers`.
- **Cost.** A gateway that falsely reports work can hold such a round 6.4 s longer, plus 6.4 s for each million parameters: 38 s at
  5,000,000. The term G of the close bound grows by that, also in the simulator and in `promisecheck`.
