# A new member and a new policy in one round made the log `tampered`

**Found by** a model's trial of the operator's tools.

A member was admitted under `exact`, and the next decision of the same round chose `differential`. After a later, larger `epsilon` the auditor refused the member's credit, and with it every statement.

## Cause

The ledger carries the acceptances after each decision. The auditor did so for the hospitals that it knew, and a new one's entry follows all decisions.
It therefore took the later policy for the one under which the member had joined. With a weaker later policy, it would have accepted credit that the member had never agreed to.

## Fix

The decision that admits a hospital records the current policy as its acceptance. The ledger is unchanged, so existing logs verify again.
A [cached state](bug-earlier-cache-gives-tampered.md) of 472dff7 can hold the wrong policy.

## Tests

`audit.TestHospitalAcceptsThePolicyOfTheDecisionThatAdmitsIt`, and `audit.TestLogsOfProtocol5AreValidWithEachCache` on the log of a real consortium of 472dff7.
