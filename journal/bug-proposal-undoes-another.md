# A proposal silently undid a concurrent one

**Found by** a model's trial of governance.

`propose terms --rounds 300` restored a hospital, a lead and a trainer that another proposal had removed meanwhile. Its early approvers had seen only the rounds change.

## Cause

The command copies the whole plan into the proposal. Reading the other commands showed two more of that kind:

| Command | What it copies or computes with | What it could undo |
|---|---|---|
| `terms` | The plan | Any term |
| `model` | Each tensor's rule | A tensor that another model had made `kept` |
| `settings` | `max_rho`, `privacy_unit`, `privacy`, `delta`, the cohort | A smaller budget or cohort |

## Fix

A change lists the digest of each value that it is derived from, in `Preconditions`. The ledger compares them when the proposal opens and when it is applied, and rejects it with the name of the value.
It adds the precondition to terms that lack it. A proposal of terms from protocol 5 has none, and applies only while the study has its first terms.

A model's trial then showed the same with a proposal of settings that was open across the upgrade. The upgrade now gives such a proposal a precondition for each part of the policy that it restates, and one of a model that of the manifest.
One that a later proposal has already outdated gets a precondition that never holds. The digest of a proposal omits the preconditions, so it stays the one that approvers have read.
If a proposal with a lower ID changed the value before the upgrade, the state cannot tell whether the open one has copied it or means to change it, and it is applied as its text says.

Rejected on paper: merging two plans field by field. Nobody would have approved the result, such as a higher `collusion_limit` over fewer hospitals. A version of the whole study as the
only precondition would let each new learning rate of a lead void a quorum's proposals.

The cost is a second proposal after a conflict. A rollback needs no precondition, because it states what it restores.

## Tests

`round.TestProposalOfTermsUndoesNoOtherOne`, `round.TestProposalOfTermsFromProtocol5UndoesNoOtherOne`, `round.TestProposalOfSettingsOrAModelFromProtocol5UndoesNoOtherOne`,
`round.TestChangeIsInvalidOnceAPreconditionDiffers` and `cli.TestEachCopiedSettingIsAPrecondition`.
