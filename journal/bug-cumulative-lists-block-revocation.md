# A member's cumulative lists blocked its revocation

- **Found by:** a model's trial of the [fix for refused lists](bug-member-action-hangs.md).
- **Symptom:** A member with 180 workstations enrolled its growing list six times in a round with check-ins. Its next
  `enroll` and `revoke` then waited silently for the next round.
- **Cause:** The unchanged rows used up the bytes of the member's quota.
- **Fix:** `enroll` omits rows that equal the ledger's. Validators refuse at once an enrollment that would leave too
  few bytes to revoke every workstation.
- **Test:** `TestEnrollmentOmitsUnchangedRows`, `TestEnrollmentsLeaveAMemberQuotaForRevocations`.
