# In a failover, one remote validator could hide a changed enrollment

- **Found by** a model's reading of the client, with the [founding enrollment's bug](bug-founding-enrollment-restored.md).
- **Symptom.** A running client kept an outdated `max_sample_count` for the round, even after other validators had stated the new one.
- **Cause.** A statement that equals the last confirmed enrollment needed no confirmation.
- **Fix.** Once any hospital has stated another enrollment, the old one counts only if a validator repeats it when failover returns to it.
- **Test.** `TestRemoteValidatorCannotHideAChangedEnrollment`.
- **Cost.** One false statement makes the client ask f+1 validators.

## The first validator asked

That fix left the case in which the faulty validator answers first.

- **Rejected attempt.** Requiring f+1 statements in every round of a failover. With 60 scripted validators that answer in 200 ms, an opening
  then took 20 requests and 4.3 s of virtual time instead of 1 and 0.22 s. That delay would risk the check-in in every ordinary outage.
- **Fix.** The certified opening has a digest of each hospital's enrollments. One statement suffices only while the own hospital's digest is unchanged.
- **Tests.** `TestFirstRemoteValidatorCannotHideAChangedEnrollment` and `TestOneRemoteValidatorConfirmsAnEnrollmentAfterAnotherHospitalsChange`.
- **Cost.** 9 bytes for each hospital in the opening of protocol 4. A failover needs f+1 statements in the round after the own hospital's enrollments have changed.
