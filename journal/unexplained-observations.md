# Observations that no run had explained

A model tried to repeat each on one shared machine. The growth of a heap has [its own entry](bug-heap-growth.md).

| Observation | Attempt | Verdict |
|---|---|---|
| [`six-hundred` lost credits](final-runs.md) where a validator had the roster 31 s late | 7 validators, 35 members and 219 workstations at 20,000 parameters kept every promise, also with a validator paused for 31 s of a deadline of 28 s. All 600 hospitals on 10 cores took 43 GB, and did not all become ready | Not reproduced, and not excluded at full size. It fits the [open fault](bug-overload-costs-credit.md) of a hospital that alone is overloaded |
| `TestLyingStandbyCostsNoCredit/flood` missed a receipt | 23 runs passed on one or two shared cores, in 23 to 120 s each | Not reproduced then. It [recurred](protocol-5-final-runs.md#an-intermittent-test), and is a known issue |
| [A data race on damaged records](storage-damage.md#jobs-that-outlive-a-failed-opening) | 24 runs under the detector, three at a time on 3 cores, reported none. Three of them timed out at a load average above 300 | Not reproduced since the fix that `TestFailedOpenLeavesNoBackgroundJob` covers |
| `TestValidatorThatMissedItsReplacementDeletesItsSecrets` hung once under load | 60 runs at 0a8fc96 and 45 at 5f15917 passed on one or two shared cores. Of 12 runs at once on one core, 11 passed in 216 to 231 s. One reached the script's timeout of 240 s in its last wait, right after the validator's start. 24 more at 28c147f passed, three at a time on one loaded core | No deadlock found, also in a reading of the shutdown, the redials, and the writes of segments and keys that race with the deletion. An overload looks like a hang in that wait, which needs 10 s of refusals. The first run's logs are lost |
| A removed validator might not return with its old directory | It was added again after it had run through its removal, restarted, missed it, missed both changes, or got a recent genesis file. Each time it became ready, and rounds were published | It returns. `hospital init` makes the new request. A share key that this creates beside the running validator stays until its next start |
| The leader changed without a fault | Repeated with 16 validators on 10 cores. They started at once, and replaced the leader for a "slow link" | No bug: that rule replaces a leader that answers late, and the run lost no credit. The first run's reason is unknown |
| `standby-skewed-liars` never became ready on one machine | With 16 hospitals and the full model it was ready in 6 s and kept every promise. Its 32 processes held 12.5 GB | Not reproduced. 120 processes need about 47 GB before any update, and were not run |
| Queries of light gateways have no `workCharger`, so a member might saturate a validator | Read, without a flood on real processes. The transport charges each query 2 ms and its answer's bytes to the member's share (`ratelimit.TestMembersShareOneFixedPoolOfWork`) | No saturation. Log scans and their signature checks are not charged, but run one at a time for all light gateways. They can occupy one core, and delay another gateway's scan by one for each faulty gateway |
| The ledger resumed 40 s after a split of 60 validators | [Further runs](protocol-4-runs.md#the-fault-run), and a reading of the retry delays | Not reproduced. They showed [stale pongs](bug-stale-pongs-after-a-split.md), which are not shown to be its cause. Later: [three likely causes](overload-feedback.md#the-end-of-a-split) |
| An agent's missed rounds were still `unknown` after 3.5 minutes | Only read | A check that times out in an outage delays the next by 100 times its duration, about 33 minutes. No credit is lost |
| In `test_lasting_faults_cost_at_most_one_round`, at a load average near 200, the trainer whose signal handler had raised fetched round 2, logged nothing more and lost two rounds | 69 such trainers all restarted and were credited, at a load average near 100. The runner and the socket were read | Not reproduced. The process hung, was stopped or was killed. The test now prints its exit status and stacks. A later reading found two faults, which `test_signal_handler_may_raise_in_a_cleanup` covers: a handler's error outside the loop's `try` ended the trainer, and one at the end of a run left its watcher running. The first costs two rounds, but prints a traceback, so it is not shown to be the cause. Later: [a deadlock with this symptom](bug-handler-error-left-a-lock-held.md) |
| An early acknowledgement releases a queue entry twice | `transport.TestEarlyAcknowledgementsReleaseEachEntryOnce` | No bug. Entries leave from the front, so `takenCount` is 0 once the entry being written has left |

## A faulty validator that stored no model after its faults had ended

A validator that falsified its frames and injected requests followed the ledger without a model for 4 minutes. The same
symptom appears if it requests entries that it never declines and grants them 0 bytes. Each grant is sent once, so its
peers' bulk lanes to it wait for good. The other validators stayed ready, and so did that one with true grants. An
unchanged validator sends no such grant. The first run's logs do not show grants, so its cause is inferred.
