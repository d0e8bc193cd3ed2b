# A resumed hospital kept a quota above the limit

- **Found by** a model's reading of the [exception for suspended hospitals](bug-quota-blocked-a-validator.md).
- **Symptom.** After `suspend-hospital`, a 13th validator and `resume-hospital`, a quota of 3,000 was active above the new limit.
- **Cause.** The check of the resumption saw an excess that had not grown, and took it for one of an earlier release.
- **Fix.** A hospital that resumes may keep no excess.
- **Test.** `TestSuspensionDoesNotKeepAQuotaAboveTheLimitOfMoreValidators`.
- **Cost.** A suspended hospital with too large a quota from an earlier release must also lower it before it resumes.
