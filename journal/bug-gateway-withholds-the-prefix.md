# A gateway could hide a rewritten log by withholding the prefix

- **Found by** a model's review of [the light gateway's prefixes](bug-light-gateway-relays-no-prefix.md). Only tests have shown it.
- **Symptom.** After a quorum has rewritten the log, `WaitForRound` returns no `*ConflictError` if the opening lacks its consistency proof.
  A running client that then earns a credit replaces its pinned receipt, so a later honest gateway no longer exposes the rewrite. The stored receipts still do, in `audit receipt`.
- **Cause.** The client accepts an opening without the prefix, because an honest validator omits one that lies in a gap of its log.
- **Rejected.** Refusing such an opening would cost a workstation behind a firewall its credit while its honest validator refills the log.
  Keeping the old pin until a prefix arrives would leave all later receipts unchecked, and the gateway could still withhold it for ever.
- **Fix.** The client keeps every checkpoint that is not yet proven a prefix of another kept one. An opening proves up to four, under one checkpoint, which then replaces them.
  If one stays unproven, the client asks its own gateways and three random validators, for at most 3 s or a quarter of `check_in_timeout`. It then continues and reports the round.
- **A second hole.** The old rule replaced the pin by the next receipt without any proof. A gateway could prove the opening in the true log and serve the receipt from another.
  Each round therefore needs two proofs, of the last opening and the last receipt. A second request would repeat the whole opening, and its other checkpoint
  would keep the pins from merging, so `GetOpening` takes a list of sizes.
- **Cost.** One more consistency proof in each opening. While proofs are withheld, `trust.json` grows by one pin a round. Only 16 keep their signatures, which the receipts hold too.
- **Tests.** `workstation.TestGatewayCannotHideARewriteByWithholdingThePrefix`, `TestWithheldPrefixesAreCheckedAtTheNextHonestAnswer`
  and `TestReceiptOfARewrittenLogDoesNotReplaceThePinOfItsOpening` failed before.
