# A zero-padded number in a flag was octal

- **Found by** a model's trial of clients.
- **Symptom.** Round 12 is recorded in `000000012.json`, but `model export --round 000000012` saved the model of round 10 and succeeded.
  `audit prove` answered for round 10, and `--max-sample-count 05000` enrolled 2560.
- **Cause.** The integer flags of pflag infer the base from the prefix.
- **Fix.** The root command makes every integer flag decimal.
- **Test.** `TestIntegerFlagsAreDecimal`, over all commands.
- **Cost.** The prefixes `0x`, `0o` and `0b` are refused.
