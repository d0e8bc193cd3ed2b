# Each action of a member waited 10 s for its own gateway

- **Found by** the first scenario with studies, in which a member joins twice in a row.
- **Symptom.** Each join, departure, enrollment or revocation of a member took 10 s longer than the ledger needed.
- **Cause.** A running process holds a shared lock on its key directory, so that [`encryption apply`](bug-encryption-of-a-key-directory-skipped-the-lock.md) finds it.
  A member's commands took an exclusive lock on the same directory, and so treated the gateway as a [stopped command](bug-stopped-command-blocks-a-member.md).
  A gateway that started during an action also failed, and a really stopped command left the others without any lock.
- **Fix.** Commands lock the member's directory, and after a stopped holder its data directory. No process locks either.
- **Test.** `operator.TestRunningGatewayHoldsNoLockOfAMembersActions` failed before. The earlier tests with a running gateway had no time limit.
