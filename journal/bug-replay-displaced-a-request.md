# A replay displaced the check-in or update that was waiting

- **Found by** runs of 60 validators with replaying workstations, in which 1 and 16 workstations lost a round.
- **Symptom.** The valid request was refused with `a newer request ... replaced this one`, and its retry missed the deadline.
- **Cause.** A gateway held one member for each workstation, and each new request replaced it before any verification. A replayed
  `BeginUpload` likewise discarded a complete update.
- **Fix.** In `gateway/duplicates.go`:
  - An equal check-in or update joins the existing member, which then has several connections. Any of them may countersign, so a
    retry does not wait for a dead connection.
  - A different check-in replaces the earlier one only once it is verified, and a replay of the replaced one is refused.
  - An upload is unsigned, so a different update waits as a fallback until the first is dropped.
  - A workstation has at most two uploads. A third waits until one of them stalls.
- **Tests.** `gateway.TestReplayedCheckInChangesNothing`, `TestReplayedUploadChangesNothing` and
  `TestUploadThatFollowsReplaysIsCreditedWithoutARetry`. Three tests used a second `BeginUpload` to drop a member. They now use a
  closed connection, a stalled upload or a failed write, with the same assertions.
- **Cost.** A workstation can hold two updates in a gateway's memory or spool, instead of one.
