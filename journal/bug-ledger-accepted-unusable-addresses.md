# The ledger accepted addresses that nobody can dial, and the commands link-local ones

**Found by** a model's trial of `hospital init --address '[fe80::1%eth0]:7400'`, and by reading [the earlier fix](bug-unusable-values-and-outputs.md).

**Cause.** The check dropped an address's zone and knew no link-local range. It ran only in the commands, so an older command or another program could still sign `0.0.0.0:7400`.

**Fix.** `membership.CheckDialedAddress` refuses zones, `fe80::/10` and `169.254.0.0/16` too, and from protocol 6 on the ledger applies it to each proposed address and each new standby.
Stored addresses stay valid. `bootstrap_peer`, `--validator` and `validator_address` refuse only what needs a zone, with which no client can connect.

**Failed attempt.** Moving the check with `netip.ParseAddr` into the executor broke the rule that execution uses no parser that a Go release may change. It has its own now, which `FuzzParseIP` compares with `netip`.

**Cost.** An open proposal with such an address is rejected after the upgrade.

**Timeouts of 100 ms** stay valid. The manual promises that range, a quorum must approve it, and the ledger cannot know a trainer's time. On four processes with a trainer of 1 s, all 15 rounds aborted with three timeouts of 100 ms; a vote for longer ones took 0.5 s, and rounds were then published.

**Tests.** `governance.TestLedgerRefusesAnAddressThatNobodyCanDial` failed first. `membership.TestCheckDialedAddress` replaces the expected failure.
