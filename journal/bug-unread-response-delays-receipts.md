# One unread response delayed a hospital's receipts by 30 s

- **Found by** CI: `TestLyingStandbyCostsNoCredit/flood` [failed in about one run of 12](protocol-5-final-runs.md#an-intermittent-test).
- **Symptom.** A workstation of the flooder's hospital got its receipt, or its next opening, 25 to 30 s late at an honest validator, whose heartbeats went on.
- **Cause.** A temporary log of each wait for memory showed three faults together. The earlier guess, request slots, was wrong.
  1. A page of entries reserved its largest size, 4 MiB, until it was written. One unread page of 7 KiB therefore blocked all other pages of the hospital, whose budget is 8 MiB, until the stall timeout.
  2. A page that waited for the hospital's budget held half of its key's budget. Two of them blocked the key's openings and receipts, of 555 bytes.
  3. A receipt of an ended round counted as a bulk response, because it scans the log. So a colleague with another key could delay it too, again and again.
- **Fix.** A reservation shrinks to the response's size once that is built. A key has separate budgets for bulk and other responses.
  A scan has a budget of its own, which is free again before the client reads.
- **Rejected.** Closing a stalled connection when another waits: a flooder can read a byte now and then, and an honest download on a lossy link looks the same.
- **Cost.** 256 KiB more for each key, and 8 MiB for each validator's hospital and for all members together, at most. One goroutine for each reserved response.
- **Test.** `server.TestUnreadResponsesDelayNoResponseThatCreditNeeds` waited 25 to 115 s of virtual time before. The benchmark's test is unchanged.
- **What remains.** A colleague that leaves full pages unread still delays its hospital's downloads from that validator. Whoever holds a workstation's key can still close that key's connections.

The test's scenario, three runs at a time on 4 cores:

| | Runs | With a delay of 25 s or more | Longest time from masking to the receipt | From the first check-in to the last receipt |
|---|---|---|---|---|
| Before | 15 | 12 | 30.2 s | 10.2 to 66.8 s |
| After | 30 | 0 | 3.8 s, of which the failover from the standby takes 3 | 9.3 to 11.4 s |
