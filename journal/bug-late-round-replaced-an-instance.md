# One late round replaced a named Flower instance

Found by a model's trial of the [processes for Flower's messages](bug-flower-seeds-were-guessed.md).

- **How it showed.** A `NumPyClient` that was given as `MODULE:ATTRIBUTE` counted its calls as 1, 2, 3, 1, 2, 3 when the third outlasted its round. A local head or an optimizer would have been reset without a message.
- **Cause.** The instance runs in a worker, and each interruption ended that worker.
- **Fix.** The trainer forwards the interruption with SIGURG and discards the reply, as if the instance were in its own process. A thread uses the pipes, so no pickle is cut. Moving the instance back would import its module twice.
- **Left.** A call that cannot be interrupted, or two failed runs in a row, still restart the trainer and so the instance, as in the last release. So does an exit of the worker.
- **Test.** `test_named_instance_keeps_its_process_after_a_late_round`, which failed before.
