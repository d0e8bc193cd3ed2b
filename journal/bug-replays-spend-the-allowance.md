# Replays spent the allowance that a check-in needed

- **Found by:** The scenario `replayed-check-ins` at 10994d23, alone on 32 cores.
- **Symptom:** 84 and 34 of one hospital's 600 workstations missed two rosters, with a `check_in_timeout` of 1 s.
- **Cause:** A request about an ended round is charged for a scan of the log, so a few replays spent their key's allowance. The key's
  other requests then waited over 1 s in its hospital's queue, behind all replays. One that was already waiting stayed there after a new round had renewed the allowance.
- **Fix:** A renewal ends that wait. That alone left 2 of 3 runs failing, with 1 and 8 workstations. A request about an ended round
  now also uses the allowance only while three quarters of it remain. Then 4 of 4 runs passed.
- **Cost:** The second and third scan of a key in one round can wait for its hospital's share.
- **Tests:** `ratelimit.TestRenewedAllowanceEndsTheWaitForTheAccount` and
  `server.TestRequestAboutAnEndedRoundLeavesTheAllowanceToTheCurrentOne` failed before.
