# A round that a replaced key had earned stayed `unknown`

A model's trial of clients found it. After a new key, the agent asked all validators for the receipt of a damaged record without end.

**Cause.** Validators find a receipt by name, and the client accepted only its current key's signature.

**Fix.** `GetReceipt` accepts a certified entry with the own hospital and name. The name comes from a receipt that the current key has signed, so
the record is resolved after the new key's first credit. A validator's statement of the name would let it pass off a colleague's receipt.

**Test.** `TestCreditOfAReplacedKeyIsFetchedAgain`.
