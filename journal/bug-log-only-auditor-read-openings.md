# An auditor without `--models` could read openings and rosters

- **Found by** a model's review of the routes, and confirmed by the test below.
- **Symptom.** `GetOpening` gave such an auditor the model's manifest and the training configuration, and `GetRoster` the roster.
- **Cause.** Only `GetArtifact` checked the right.
- **Fix.** Validators and light gateways remove both from their responses to it. The proof of the log entry stays, from which
  `model list` takes the round and the model's digest. `model history` needs the opening, and so `--models`.
- **Test.** `light.TestLogOnlyAuditorGetsNoOpeningOrRoster`.
