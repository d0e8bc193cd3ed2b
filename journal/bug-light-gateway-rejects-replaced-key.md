# Behind a light gateway, a round that a replaced key had earned stayed `unknown`

- **Found by** a model's trial of clients.
- **Symptom.** The agent asked for the receipt without end, and eight such rounds stopped its checks of other missed rounds.
- **Cause.** The gateway accepted only the current key's signature, unlike [the client](bug-credit-of-a-replaced-key.md).
- **Fix.** It also accepts a certified contribution with the workstation's enrolled name.
- **Test.** `TestGatewayRelaysTheReceiptOfAReplacedKeyButNotOfAnotherName`.
- **Cost.** None.
