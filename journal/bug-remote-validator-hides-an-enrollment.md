# In a failover, one remote validator could hide a changed enrollment

- **Found by** a model's reading of the client, with the [founding enrollment's bug](bug-founding-enrollment-restored.md).
- **Symptom.** A running client kept an outdated `max_sample_count` for the round, even after other validators had stated the new one.
- **Cause.** A statement that equals the last confirmed enrollment needed no confirmation.
- **Fix.** Once any hospital has stated another enrollment, the old one counts only if a validator repeats it when failover returns to it.
- **Test.** `TestRemoteValidatorCannotHideAChangedEnrollment`.
- **Cost.** One false statement makes the client ask f+1 validators.

**Open** if the faulty validator is the first that the client asks. That order changes each round. `TestFirstRemoteValidatorCannotHideAChangedEnrollment`
is the expected failure.

**Rejected attempt.** Requiring f+1 statements in every round of a failover passes that test. With 60 scripted validators that answer in 200 ms, an opening
then took 20 requests and 4.3 s of virtual time instead of 1 and 0.22 s. That delay would risk the check-in in every ordinary outage. A fix without it needs
a proof of the enrollment in the opening.
