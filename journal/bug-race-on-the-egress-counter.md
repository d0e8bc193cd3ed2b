# A data race on a socket's egress counter

**Found by** the race detector in CI, on a heavily loaded machine.

**Symptom.** The tests of package `operator` that start a member failed once with a data race.

**Cause.** A light gateway assigns the counter of a reverse connection when the response to its upgrade request arrives. The
write of that request can still be reading the same field. Both values are the same pointer, so no count was wrong.

**Fix.** The field is atomic.

**Test.** `TestMembersLongestListAppliesAllOrNothing` under `make race`, which showed it by timing alone.
