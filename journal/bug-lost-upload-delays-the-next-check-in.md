# The wait for a lost upload could outlast the next check-in

- **Found by** a model's review of the [fix for lost uploads](bug-upload-lost-at-the-deadline.md), and shown in virtual time.
- **Symptom.** A workstation whose gateway stayed down learned of the end of the round up to one grace period late.
  With two mask layers and a large model that exceeds `check_in_timeout`, so it could miss the next round too.
- **Cause.** It asked the other hospitals for a proof only once in each grace period.
- **Fix.** It asks after a third of `check_in_timeout`, if that is shorter.
- **Cost.** Such a workstation asks f+1 validators more often, by default every 10 s.
- **Test.** `failover.TestWaitForAGatewayThatStaysDownEndsWithinTheNextCheckIn`.
