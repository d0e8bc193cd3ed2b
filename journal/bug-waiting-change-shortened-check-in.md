# A waiting change shortened the check-in

- **Found by** a model's trial of enrollments with real agents.
- **Symptom.** After four idle rounds and one more enrollment, check-in lasted 5 s of 16 s, and a punctual agent lost the round.
- **Cause.** A waiting change started the phase's timer, as a bound on false announcements of work. The first check-in did not restart it.
- **Fix.** Only a check-in starts the timer. Announcements delay the idle notice by at most `check_in_timeout` plus `grace_period`.
  Restarting the timer instead would have had to ignore the peers' earlier heartbeats and the saved time limit.
  The first version waited for pending payloads without that bound, which a reviewer's stream of forged ones exploited in virtual time
  (`TestForgedCheckInsDoNotBlockAWaitingChange`).
- **Tests.** `deadline.TestWaitingChangeDoesNotShortenTheCheckIn`, which failed before, and `TestFalseAnnouncementDelaysAWaitingChangeByOnePhaseAtMost` for the bound.
