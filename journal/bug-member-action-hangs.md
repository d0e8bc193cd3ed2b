# After five refused lists, a member's next action hung

- **Found by:** a model's trial of enrollment.
- **Symptom:** While no training ran, `hospital enroll` and `revoke` waited until their timeout.
- **Cause:** Refused actions were ordered and used up the bytes of the member's quota for the round, and an idle round
  ended only after 64 actions.
- **Fix:** A validator refuses a member's action before it orders it. From protocol 4, a member that has used up its
  quota also counts as a waiting change, so the idle round ends, with the usual doubling of its timeout.
- **Test:** `TestRefusedActionsDoNotUseUpAMembersQuota`, `TestIdleRoundEndsOnceAMemberHasUsedUpItsBytes`.
