# A killed agent's command replaced the next round's update

A model's trial of suspected faults found it. After SIGKILL of the agent, the old command saved its model during its grace period, and the
restarted agent submitted that file in the next round.

**Cause.** All runs had the same output path.

**Fix.** Each run gets a new directory with a random name under `exchange/`.

**Test.** `TestOutputOfAnEarlierAgentsCommandIsNotSubmitted`.
