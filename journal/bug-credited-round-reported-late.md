# The Go library returned a final `OutcomeLate` for a credited round

A model's trial of suspected faults found it, by repeating `CheckIn` and `WaitForRoster` after the round's end. `GetModel`, `Round.Submit` and
a restarted client's `CheckIn` could contradict a receipt in the same way.

**Cause.** These calls took a refusal as the round's outcome, which holds only while the workstation has submitted nothing.

**Fix.** Once an update is masked, they succeed from what the round has verified, or return an error that is no outcome. A client that first sees a
round after its roster asks for its receipt before it reports a refused check-in, and returns `ErrAlreadyCredited` if there is one.

**Test.** `workstation/credited_round_test.go`.
