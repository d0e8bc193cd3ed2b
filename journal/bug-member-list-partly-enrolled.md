# A member's refused list was partly enrolled

- **Found by:** a model's trial of enrollment.
- **Symptom:** Of 200 rows above the sample quota, the first 128 were enrolled.
- **Cause:** A member's request was limited to 32 KiB, so the command split the list into actions of 128 rows.
- **Fix:** A hospital's own key may send 256 KiB, which holds 1,024 rows as one action. Workstations and auditors keep
  the smaller limit.
- **Test:** `TestMembersLongestListAppliesAllOrNothing`.
