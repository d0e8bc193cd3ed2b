# A round without a check-in stalled the consortium

Models' trials of clients and of upgrades found it. If all agents restarted, or all first runs without a sample count
failed, before a round's first check-in was finalized, no round ever ended again.

**Cause.** A round's timer starts with its first finalized check-in, and an agent never entered a round that it had a record of.

**Fix.** A restarted agent enters its last round again while check-in is open, whichever version wrote the record. It draws new secrets. The
ledger admits one check-in of a workstation, and the client masks only if the certified roster has its own key, so each set of secrets
masks at most one update. If the new check-in fails, the earlier record stands, and an unknown outcome is resolved by the ledger: one
validator's claim that check-in is open must not hide a credit.

An agent whose run ends without a sample count checks in with 1 sample and no update once check-in has stayed open for twice
`check_in_timeout`. That starts the timer. Running the trainer again would not do, because one on the socket asks only for later rounds.
A timeout at the validators would make an idle ledger produce blocks.

**Test.** The tests of `internal/agent/stalled_round_test.go`.

**Cost.** If no other workstation checks in first, one whose run has failed without a count is a dropout, not absent.
