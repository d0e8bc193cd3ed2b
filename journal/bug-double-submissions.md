# Double submissions cost honest workstations their credit

**Found by** a model's [review of replacements](bug-rejected-replacements.md), in virtual time. Eight faulty workstations uploaded beside an honest one, 1 s before the deadline,
and a faulty validator had one of them credited just before each batch would have ended. The honest one lost its credit, although the bound is promised to cover 16.

**Cause.** The ledger rejects a batch with a credited member. The bound has a draft for each faulty workstation, but only three batches.
No faulty validator is needed: uploads to the hospital's own standby had the same effect.

**Fix.** After one such rejection in a due phase, the gateway *reserves* its workstations at the validators.

| Part | Rule |
|---|---|
| Validator | For 3 s after each reservation, it acknowledges no other gateway's batch with those workstations. It *confirms* those that it has acknowledged in no pending batch of another gateway |
| Gateway | Its next batch takes the workstations that q validators have confirmed. It waits up to 1 s for that, and the others follow in a batch of their own |

A certificate needs q acknowledgements, and two quorums share an honest validator. So no other batch with a confirmed workstation has or gets a certificate, not even one that a liar has withheld.
The connected quorum confirms every workstation that used no other gateway. One rejection and the repetition end within 3·B, so H is unchanged, for any number of double submissions.

A reservation must not block a failover:

| Case | Rule |
|---|---|
| The gateway crashes or is cut off | The reservation expires. The other batch is stored meanwhile, and is acknowledged without a second copy |
| Its batch stalls for 3 s, or would take over 2·B | It stops reserving |
| A liar reserves its own honest workstations | Validators honor that only in a due phase. Such a workstation usually fails over earlier |
| A liar reserves a member of a shared remote batch | After 3 s the validators report that member, and on f+1 reports the gateway rebuilds the batch without it. That costs about as much as the rejection that a liar could already cause, and a slot until the next batch is accepted |
| Both gateways of a hospital reserve | The standby yields |

**Rejected on paper.**

- One more B for each rejection gives every liar 16 more batches of hold.
- A claim in the ledger needs a release after a crash, and so a notion of time in the execution.
- Canceling a batch once f+1 validators report a conflict lets liars add the last report just before its end. Confirmations only grow.

**Cost.** Two small messages, only after a rejection. The repetition waits one round trip, or 1 s if a member is in another pending batch. The former repetition of the original batch is deleted.

**Not covered.** If faulty workstations have had a batch rejected at both gateways of one hospital, they can still cancel the standby's batches through its validator.
That matters only to a workstation that has left the validator.

**Tests.** `gateway.TestDoubleSubmissionsOnASlowLinkCostNoCredit` has new certificates, withheld ones and the standby, and each fails without the reservation.
`TestRejectedReplacementsDoNotCostTheOriginalBatchItsCredit` now requires both credits beside 16. `reservations_test.go` has the cases of the second table but the last. Two mutations.
