# One hospital could block every new validator

- **Found by** a model's trial of the fixes for members, before a release.
- **Symptom.** A quorum could neither add a 13th validator nor lower a member's quota of 3,000.
- **Cause.** A further validator lowers the [limit of quotas](bug-quota-beyond-one-gateway.md), and a quota cannot go below its hospital's enrollments.
- **Fix.** The unchanged quota of a suspended hospital is not checked, so the quorum decides. Without any check, an honest large hospital
  could exceed the limit unnoticed.
- **Test.** `TestQuotaOfASuspendedHospitalBlocksNoValidator`.
