# Open: a gateway can hide a rewritten log by withholding the prefix

- **Found by** a model's review of [the light gateway's prefixes](bug-light-gateway-relays-no-prefix.md). Only tests have shown it.
- **Symptom.** After a quorum has rewritten the log, `WaitForRound` returns no `*ConflictError` if the opening lacks its consistency proof.
  A running client that then earns a credit replaces its pinned receipt, so a later honest gateway no longer exposes the rewrite. The stored receipts still do, in `audit receipt`.
- **Cause.** The client accepts an opening without the prefix, because an honest validator omits one that lies in a gap of its log.
- **Fix.** None. Two were considered, and neither was built. Refusing such an opening would cost a workstation behind a firewall its credit while its honest validator refills the log.
  Keeping the old pin until a prefix arrives would leave all later receipts unchecked, and the gateway could still withhold it for ever.
- **Test.** `workstation.TestGatewayCannotHideARewriteByWithholdingThePrefix` is expected to fail.
