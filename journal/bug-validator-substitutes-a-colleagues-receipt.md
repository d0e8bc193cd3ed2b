# A faulty validator could give a renamed key a colleague's receipt

- **Found by** a model, as a limit of [the light gateway's fix](bug-light-gateway-serves-another-keys-receipt.md). Only tests have shown it.
- **Symptom.** After two keys swapped names, `GetReceipt` accepted the colleague's earlier receipt of the new name instead of the own one.
  It also accepted the colleague's later receipt of the former name, for a round without a credit. The log was right.
- **Cause.** For [replaced keys](bug-credit-of-a-replaced-key.md), the client accepted any certified receipt with the name of the own receipt that it had last verified.
- **Fix.** Another key's receipt must precede the key's latest known credit and have its name, and the round's entries must prove that the key signed none.
  One validator can prove that, so it works behind a firewall. A light gateway relays such a receipt once f+1 validators have sent its entry.
- **Test.** `workstation.TestRenamedKeyRejectsAnEarlierReceiptOfItsNewName`, `TestRenamedKeyRejectsALaterReceiptOfItsFormerName`
  and `light.TestFaultyValidatorCannotGiveARenamedKeyTheReceiptOfItsNewName`.
- **Cost.** Only for a replaced key's receipt: the client reads the round's entries, and a light gateway asks f+1 validators.
- **Unchanged.** Taking a name replaces its key. So for an earlier round in which the new key earned nothing, it gets the name's receipt, from honest validators too.
  That is intended, because credit belongs to the name: see [the protocol](../docs/protocol.md#5-receipt) and `light.TestEnrolledKeyThatTakesOverANameGetsItsEarlierReceipt`.
