# A lower collusion limit voided the decline of a query

**Found by** a model's trial of the operator's tools, once. After the removal of a validator, a query with noise waited again, for up to 7 days, for a hospital that had declined it.

**Cause.** The ledger issues new terms with the lower limit, and `FindConsent` ignored each answer to earlier terms.

**Fix.** The decline of a query counts under any terms. Only protocol 6 marks a decline, so earlier blocks are unaffected.

**Test.** `round.TestLowerCollusionLimitKeepsTheDeclineOfAQuery` failed before.

A later trial found that a replacement of the hospital's key had the same effect. The decline now counts under any key, and grants nothing.
`round.TestKeyReplacementKeepsTheDeclineOfAQuery` failed before.
