# A second upload let each faulty workstation invalidate two drafts

- **Found by** a model's trial of the gateway's fixes, before a release.
- **Symptom.** 14 faulty workstations cost a punctual colleague its credit, where the grace period must cover 16.
- **Cause.** A [deferred update](bug-replay-displaced-a-request.md) joined the next draft once its workstation's first one had failed, also after the deadline.
- **Fix.** Failures after the deadline count for all of a workstation's updates, and those with the fewest are sealed first.
- **Test.** `TestSecondUploadsOfSixteenFaultyColleaguesCostNoCredit` and `TestUpdateBehindAReplayIsCreditedAfterTheDeadline`.
