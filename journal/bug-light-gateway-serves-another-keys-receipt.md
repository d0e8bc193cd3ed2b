# A light gateway gave a renamed key the receipt of another key

- **Found by** a model's trial of renamed keys.
- **Symptom.** Two workstations of a member swapped names after round 1. In round 2, one fetched its damaged record again and stored the other's receipt. The ledger was right.
- **Cause.** `searchEndedRound` looked up the key's current ID in the events of the previous round.
  The client accepts a certified receipt of its current name with another key's signature, as it must after the replacement of a key.
- **Fix.** The gateway uses those events only if the key had the same ID then. Otherwise a validator searches by signature. The trial's script passes.
- **Test.** `light.TestKeysThatSwapNamesKeepTheirReceiptsOfThePreviousRound`.
- **Cost.** One query for a renamed or replaced key.
- **Related.** [A faulty validator could cause the same](bug-validator-substitutes-a-colleagues-receipt.md).
