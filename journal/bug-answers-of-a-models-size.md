# A faulty peer could answer any query with 2 GB

- **Found by** a model's reading of the [flood budgets](flood-budgets.md#the-size-of-an-answer-with-a-piece).
- **Symptom.** A peer that was asked for 1 MiB could announce an answer of the largest model's size, and the transport allocated it, twice over for all peers.
- **Cause.** Answers with a snapshot or to a query had only the limit of their lane. A request's expected size limited a light gateway's reads, but not the allocation before them.
- **Fix.** The transport refuses a body that exceeds the size in its request by 16 MiB. A request for a snapshot now has one: 64 MiB, or the size that a quorum has certified.
- **Test.** `transport.TestAnswerIsBoundedByItsRequest`.
- **Cost.** None measured. If the certified snapshot is itself large, a faulty peer can still have two of that size allocated. The validator must hold one anyway, and a single part of it can be that large.
