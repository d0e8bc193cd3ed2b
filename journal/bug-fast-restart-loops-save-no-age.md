# Restarts within a second kept a round open

- **Found by** the simulator, as the rest of [an earlier bug](bug-restart-loops-keep-an-idle-round-open.md).
- **Symptom.** If more than f validators restarted every 0.9 s, a round without a check-in or with too few workstations never ended.
- **Cause.** A timer saved its age and its time limit only after 1 s, so such a process saved nothing.
- **Fix.** The first timer of a process that finds blocks saves after 0.2 s.
- **Cost.** A few more synced writes after a start. A process that lives for less than its tick of 0.25 s still saves nothing.
- **Test.** `deadline.TestRestartsWithinASecondDoNotProlongARound` expected the failure at 0.9 s. It now also requires the end at 0.4 s.
