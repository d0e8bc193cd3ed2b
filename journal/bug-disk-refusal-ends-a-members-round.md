# A refusal for low disk space cost a member the round, also after the space was freed

- **Found by** a model's trial with random faults on real processes.
- **Symptom.** Two of four validators had 200 MiB free for the first 5 s of an upload phase of 40 s. For the rest of it, the member's gateway answered
  "the gateway has reached its submit limit", and its workstation was `late`.
- **Cause.** The gateway took the validators' refusals for final, abandoned the batch and accepted no other in that round.
- **Fix.** A validator marks that refusal as temporary. The gateway then keeps the batch and offers it again, as after a loss of its shards. The trial's script now passes.
- **Test.** `custody.TestMemberIsCreditedOnceDiskSpaceIsFreed`.
- **Cost.** While the disks stay low, the member repeats about two shards a second until the end of the phase.
