# One validator made a light gateway state a late upload deadline

- **Found by** a model's trial with wrong clocks.
- **Symptom.** With one clock 8 s behind, a member's workstation that used the Go library submitted 3 s before `Roster.Deadline` and was late in 3 of 3 rounds.
- **Cause.** The gateway answered once f+1 validators had stated a deadline, with the latest of those. That is only a lower bound.
- **Fix.** It waits for 2f+1, whose median is within the honest range, or for 5 s and at most a quarter of the phase, so that silent validators cannot withhold the roster.
  A first version waited 1 s, and a trial with 1.3 s of delay showed the late deadline again.
- **Cost.** A light gateway serves the roster after 2f+1 heartbeats instead of f+1, and up to 5 s later if it hears fewer.
- **The same at a validator.** It answered a waiting request at once, with the end of the period on its own clock, before any heartbeat could correct that.
  With a `round_period` it now waits until 2f peers have stated their deadlines, under the same bound. Taking the roster's agreed time instead needs no wait,
  but is late by the time that the notices took to be ordered, which faulty leaders choose. `deadline.TestGatewayWithAWrongClockStatesNoLateDeadline` failed before, for clocks 8 s and an hour behind.
- **Test.** `light.TestOneValidatorDoesNotSelectTheStatedUploadDeadline`.
