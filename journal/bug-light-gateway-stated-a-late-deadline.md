# One validator made a light gateway state a late upload deadline

- **Found by** a model's trial with wrong clocks.
- **Symptom.** With one clock 8 s behind, a member's workstation that used the Go library submitted 3 s before `Roster.Deadline` and was late in 3 of 3 rounds.
- **Cause.** The gateway answered once f+1 validators had stated a deadline, with the latest of those. That is only a lower bound.
- **Fix.** It waits for 2f+1, whose median is within the honest range, or for 1 s, so that silent validators cannot withhold the roster.
- **Cost.** A light gateway serves the roster after 2f+1 heartbeats instead of f+1, and up to 1 s later if it hears fewer.
- **Limit.** A validator with a wrong clock can still tell its own workstations a late deadline. Its hospital counts as faulty.
- **Test.** `light.TestOneValidatorDoesNotSelectTheStatedUploadDeadline`.
