# An exception group or a cancellation ended `run_trainer`

Found by a model's trial of the clients.

## Symptom

One slow run inside `asyncio.TaskGroup`, or one `asyncio.CancelledError`, ended the trainer. The workstation earned nothing until it was restarted.

## Cause

The runner caught only `Exception`, `SystemExit` and its own interruption. A task group wraps the interruption in a `BaseExceptionGroup`,
and `CancelledError` derives from `BaseException`.

## Fix

The runner catches every exception and examines the leaves of a group. `KeyboardInterrupt` and a requested `sys.exit` end the trainer. Any other
exception outside `Exception` does so only after a stop signal, whose handler may have cancelled the main task.

## Test

`test_base_exception_ends_the_trainer_only_on_a_stop_request`.

## Cost

A trainer's own subclass of `BaseException` no longer leaves `run_trainer` without a signal. A subclass of `SystemExit` does.
