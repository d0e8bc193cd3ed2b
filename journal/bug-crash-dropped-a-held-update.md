# A crash before a repeated round dropped a finalized update

Found by a model's trial of the core under faults on 472dff7.

- **How it showed.** The step was paid and never applied, and the trainer got a new task.
- **Cause.** The held update reached the disk only at a clean stop.
- **Fix.** Under adaptive limits, each update is stored while it is masked, and the upload waits for that for up to a quarter of its time. After a start, the agent submits it again if that round was repeated and did not deny the credit.
  The file names the last round that masked it, so an applied update is never sent twice, not even after a rollback.
- **Cost.** One synced write of the trained file in each round. A crash during a write that has outlasted that wait still loses the step.
- **Test.** `agent.TestCrashedAgentSubmitsItsCreditedUpdateAgainFromAnEncryptedFile`, which failed before.
