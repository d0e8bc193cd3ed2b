# Concurrent commands used up a member's actions

- **Found by** a model's trial of members' actions.
- **Symptom.** Of 40 parallel `hospital enroll` commands at a member, 6 succeeded. The others and a revocation had to wait for the next round.
- **Cause.** All commands signed the same index. The ledger executed one payload and charged each, so n commands cost up to n(n+1)/2 of 64 actions.
- **Fix.** A command locks the member's key directory while it submits an action.
- **Tests.** `operator/member_lock_test.go`.
- **Cost.** Commands wait for each other, but [not for a stopped one](bug-stopped-command-blocks-a-member.md). Those that use copies of the directory, or a file system without locks, still compete.
