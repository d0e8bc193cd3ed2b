# The restart of an NVFlare script waited 30 s for an endless thread

**Found by** a model's trial of the fix for truncated checkpoints. A one-round script with a monitor thread lost 3 of 7 rounds with `submit_timeout=12s`.

## Cause

The restart waited up to 30 s for each of the script's ordinary threads.

## Fix

A thread that existed when the last task arrived gets 3 s. A later one, such as that of a checkpoint, still gets 30 s.

**Cost.** A long-lived writer that the script does not join, and that needs over 3 s after the script's end, is ended with a warning. A monitor that starts during a task still delays the restart.

## Test

`test_thread_that_is_older_than_the_task_gets_a_short_wait`
