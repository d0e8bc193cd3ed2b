# One validator made a light gateway state a late upload deadline

- **Found by** a model's trial with wrong clocks.
- **Symptom.** With one clock 8 s behind, a member's workstation that used the Go library submitted 3 s before `Roster.Deadline` and was late in 3 of 3 rounds.
- **Cause.** The gateway answered once f+1 validators had stated a deadline, with the latest of those. That is only a lower bound.
- **Fix.** It waits for 2f+1, whose median is within the honest range, or for 5 s and at most a quarter of the phase, so that silent validators cannot withhold the roster.
  A first version waited 1 s, and a trial with 1.3 s of delay showed the late deadline again.
- **Cost.** A light gateway serves the roster after 2f+1 heartbeats instead of f+1, and up to 5 s later if it hears fewer.
- **Limit.** A validator with a wrong clock can still tell its own workstations a late deadline. Its hospital counts as faulty.
- **Test.** `light.TestOneValidatorDoesNotSelectTheStatedUploadDeadline`.
