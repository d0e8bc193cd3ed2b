# A duration without a unit was read as nanoseconds

- **Found by** a model's trial of the operator's commands.
- **Symptom.** With `scrub_interval = 21600` or `share_key_lifetime = 86400`, `doctor` passed, and the validator checked its data without pause or replaced its share key in every round.
- **Cause.** The TOML decoder assigns an integer to `membership.Duration` without calling `UnmarshalText`.
- **Fix.** `config.Load` refuses an integer for either key.
- **Cost.** A validator with such a value does not start until it has a unit.
- **Tests.** `TestLoadRefusesADurationWithoutAUnit`.
