# An approved 0 selected a setting's default

**Found by** a model's trial of rounds and studies.

**Symptom.** `server_learning_rate=0` was approved and gave a learning rate of 1. Four other numbers behaved alike, and so did an empty `server_optimizer`.

**Cause.** The stored zero value stands for the default, and the range check saw only the resolved value.

**Fix.** Founding, the demo and protocol 4 refuse those values. Such a proposal that is open at the upgrade is rejected when it reaches a quorum.
Blocks of earlier protocols replay unchanged.

**Tests.** `TestZeroDoesNotSelectADefault`, `TestUnsafeProposalOfAnEarlierProtocolIsRejected/zero`.
