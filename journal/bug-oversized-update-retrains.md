# An oversized update was trained again until the round ended

Found by a model's trial of the clients.

## Symptom

A socket trainer whose file exceeded 4 times the model and 1 MiB ran 21 to 29 times in each round. The outcome was `late`, with the advice to raise
`submit_timeout`. A command's oversized file gave `trainer_failed` instead of `refused`.

## Cause

The agent answered 400 and kept the task on offer. The trainer, which had sent its update, asked for any task and got the same one.

## Fix

An oversized file ends the task with the outcome `refused` and its size, on the socket and for a command. An incomplete request, or one without
`Content-Length`, still gets 400 and may be repeated.

## Test

`TestOversizedUpdateIsRefusedAndEndsTheTask`. `TestRetriesGetTheSameTaskAndReceipt` repeats an update after a 400.

## Cost

A trainer cannot replace an oversized update within its round, as with any other refused update.
