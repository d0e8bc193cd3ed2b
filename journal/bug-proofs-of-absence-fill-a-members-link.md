# Proofs of absence still cost current rounds behind a member's slow link

- **Found by** a model's trial of the [pacing of checks](bug-checks-cost-live-credit.md).
- **Symptom.** 40 agents of a member returned from an outage behind 400 kbit/s, on which their check-ins need 2 to 2.8 s of the 3 s allowed.
  They lost 2 or 3 rounds in one run, and all or part of 6 of 18 in another.
- **Causes.** The gateway downloaded a round's entries again for each workstation, from all validators at once, and ahead of the current round's reads.
  And an agent whose proof took over 3 s took its gateway for failed, and dialed validators over the same link.
- **Fix.** A light gateway keeps the last 8 MiB of pages. It reads one page and [up to 16 receipts](bug-serial-receipt-searches-outlast-proofs.md) at a time, and starts no such read while its check-ins are in transit.
  The timeout of a proof starts no search for another gateway. In two reruns, the member lost 2 of 36 rounds. Without any checks, it lost 1 of 35.
- **Tests.** `light/pages_test.go` and `workstation.TestSlowProofStartsNoSearchForTheOwnGateway`.
- **Cost.** 8 MiB of memory. Reads of the log and of old receipts through a light gateway wait for each other, and for its check-ins.
- **The rest.** A page that is in transit when a round opens still delays the opening, since the gateway cannot know when a round will end.
  That costs no check-in any more, because validators wait for a gateway until it says that it is drained.
  `light.TestPageInTransitAtTheOpeningCostsNoCheckIn` was the expected failure, and now covers pages of up to 7 s beside a `check_in_timeout` of 2 s.
