# A light gateway showed "No check-ins" although workstations had checked in

- **Found by** a model's trial of protocol 4.
- **Symptom.** While a round with too few workstations waited for its period, a member's dashboard showed that critical notice, and no validator named the cause.
- **Cause.** A light gateway counted check-ins only after that phase, and the notice took its hospital's count for the consortium's.
- **Fix.** It counts them as they are admitted, and the notice also requires that no deadline runs. Validators show "Too few workstations".
- **Test.** `TestNoticesNameTooFewWorkstationsAndDenyNoCheckIn`.
