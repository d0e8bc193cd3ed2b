# A receipt could hold a signature that other Ed25519 verifiers refuse

- **Found by:** a model's trial with one faulty validator.
- **Symptom:** OpenSSL refused one signature on receipts of the faulty validator's workstations, and on one of a member's.
  This project's own commands accepted them.
- **Cause:** The validator replaced its own signature with one whose R has a component of order 2. Clients and light
  gateways verified under ZIP-215 alone, which accepts that. The same held for `audit sync` and for epoch proofs, which
  even an honest validator stored and served after catching up.
- **Fix:** Receipts, a light gateway's answers, the auditor's checkpoint and new epoch proofs from the network must also
  pass `crypto/ed25519`. Otherwise the next source is asked. A second trial showed that a genesis file with such a
  signature made clients refuse the validator that installed it, so the `genesis` commands, clients and auditors refuse that file.
  Stored data is still verified under ZIP-215, because an
  earlier such signature must neither void a receipt nor keep a node from starting.
- **Test:** The tests whose names end in `WithTorsion`.
- **Cost:** A quorum of single verifications for each such checkpoint: an
  [earlier measurement](workstation-masking-cost.md#checkpoints) took 6.6 ms for 40 under both rules. A node that stored
  such an epoch proof before this fix cannot prove that epoch to others, who need another source or a recent genesis file.
