# The simulator's credit check counted a forger as healthy

- **Found by:** A sweep of the simulator at 8bd631e2: `--seed 8203586 --validators 7 --growth --links --investigations`.
- **Symptom:** "the live workstation-0 of the healthy hospital-0 has no credit in round 7".
- **Cause:** That hospital forges histories, and its heartbeats state a false round. No validator therefore waited for its batch, which was
  still on its slow link at the deadline. [Credit is promised](../docs/guarantees.md#conditions) only behind an honest validator. The seed
  passes the old check if the heartbeats are true from that upload on.
- **Fix:** Only the check changes. It requires no credit for the forger's own workstations.
- **Cost:** None for the product.
- **Test:** `simulation.TestOnlyTheForgersWorkstationIsPromisedNoCredit`.
