# Scans of the log were free for light gateways, and declined answers were still sent

**Found by** models' readings, in [unexplained observations](unexplained-observations.md) and [column blocks](column-blocks.md).

| | Scans | Declined answers |
|---|---|---|
| Symptom | A query for an ended round's receipt cost its gateway 2 ms, however many entries and signatures it had checked. Such queries could occupy one core | A snapshot or a page of the log whose decline arrived while a worker built it was sent anyway, and shared the downlink with the answer that was needed |
| Cause | Only the server of clients read `Response.ScannedBytes` and set a work charger | A decline canceled only what was already queued |
| Fix | The answer carries both costs, and the transport charges them to the gateway's share, at a client's prices | The transport drops such an answer unless a request has been handed on since the decline |
| Test | `light.TestScanOfTheLogIsChargedToTheLightGateway` | `transport.TestAnswerThatIsBuiltDuringItsDeclineIsSentOnlyTheSecondTime` |
| Cost | By calculation, a scan of 2,400 entries costs its gateway 8 ms instead of 2 | If every source builds more slowly than the requester waits, each must be asked twice |

Two answers in a row are never dropped. A requester declines an overdue source when it turns to others, so it would otherwise get nothing from sources that are all overloaded.
