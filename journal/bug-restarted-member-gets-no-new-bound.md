# A restarted member got no new bound

**Found by** a model's trial of [restarts in an extended bound](bug-restart-forgets-the-extended-bound.md) on real processes, with a member's 380 updates of 2 MB on 100 Mbit/s.
One restart of its gateway, 45 s after the deadline, left 242 and 350 of 396 credits. A restart discards the complete updates that are not sealed, and H has time for each update once.

| Cause | Fix | Refused of 380 in virtual time, before and after |
|---|---|---|
| Only the failure of a validator or its standby [restarted the bounds](bug-second-failure-in-remote-uploads.md) | The failure of a member's busy gateway or standby restarts that member's bound, at most one H later. No other bound moves | 92, 0 |
| With an approved local rate, a gateway past its own estimate of the bound sealed every 2.5 s, and spent its slots | That wait doubles, as it did without an approval | 99, 0 |
| A standby that had taken over spent slots on extending a bound that was at its limit | A light gateway then waits for its last seal time | 37, 0, with a limit of 6 batches |

On real processes, the restart now leaves 396 of 396 credits in three runs. In one, most updates were sealed before it.

**Cost.** A member that feigns a failure can hold a phase for twice its H, as a validator can.

**Tests.** `gateway.TestLargeMemberIsCreditedAfterALateFailureOfItsGateway`, `deadline.TestMemberFailureRestartsOnlyItsOwnBoundByAtMostOneBound` and a mutation.
The simulator's check of the close bound is unchanged, so it allows no time for a member's failure.

## Open

| Case | Credits of 396 on real processes | Cause | Expected failure |
|---|---|---|---|
| Two restarts | 375, with only the first fix | Each process starts its doubling again, and the slots run out. A longer first wait could pass the true bound, which the gateway does not know | `gateway.TestRepeatedLateRestartsDoNotExhaustTheBatchLimit` |
| The gateway stays down, and the standby takes over | 391 and 377 | A gateway takes one late upload of each workstation, and an earlier attempt at the standby had used it. Allowing more would lengthen the hold of a hung workstation | `gateway.TestStandbyTakesAnUploadAfterAnAbandonedAttempt` |
