# The fetch of a large model never ended

Found by a model's trial of the clients with large models.

## Symptom

A validator that lacked 16 models of 200 MB fetched 9 and then no more. A proposed model of 600 MB reached no approver in 180 s.

## Cause

The receiver charged a peer's rate limit for a whole message, and then waited for that debt at the first chunk. The fetch called the answer overdue, declined it and
asked the next peer. Nothing was refunded, so each attempt added more debt than its wait had paid.

## Fix

A message no longer waits for its own price, unless it comes in tiny chunks. The unread part of a requested answer that is canceled is refunded. Other messages get no
refund, because a peer could then make the receiver allocate buffers at no cost. A source that waits for its own budget serves only the latest request for a model, and none that was declined.

## Tests

`TestAnswerDoesNotWaitForItsOwnPrice`, `TestDeclinedAnswerCostsOnlyItsReceivedBytes` and `TestOnlyTheLatestRequestIsServedAfterADebt`. On one loaded machine, the approvals of the 600 MB
model took 14 and 11 s. The sustained rate from one peer is still limited to about 16 MB/s.
