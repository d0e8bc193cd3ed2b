# An agent that started before its enrollment stayed idle

- **Found by** a model's trial of governance, in which three of four founders had replaced their validators.
- **Symptom.** A workstation with the founding genesis file got no task for minutes after its enrollment, until a restart.
- **Cause.** The one validator that it could reach refused it once. That is fewer than f+1 refusals, so the request went on, but never again at a validator of another hospital that had refused.
- **Fix.** While no gateway is usable, a read also returns to those, with the outage's backoff. Check-ins and uploads do not.
- **Cost.** At most one more request every 1 to 2 s for each such read.
- **Test.** `workstation.TestOnlyReachableValidatorIsAskedAgainAfterItsRefusal` timed out before.
