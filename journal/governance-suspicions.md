# Suspicions about governance that break no promise

A model's reading raised these. Each behaves as read.

| Suspicion | Why it stays |
|---|---|
| `governance approve ID` without `--digest` approves whatever has that ID | The ledger never reuses an ID, so it is the proposal that `show ID` printed. The command refuses an ID that does not exist yet, and any while two proposals await approval (`TestApprovalWithoutADigestMustBeUnambiguous`) |
| `replace-key` keeps the workstations and the standby that a thief enrolled | Keeping them is promised, because a routine change of key must not stop a hospital. The new key can revoke them, and the walkthrough says to check them |
| A hospital can keep its workstation quota from being lowered below its enrollment | The proposal is refused with that reason. Pay follows the sample quota, which a quorum can lower to one sample for each workstation, and a quorum can suspend the hospital |
