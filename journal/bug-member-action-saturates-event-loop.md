# One member's refused actions saturated a validator's event loop

- **Found by** a model's trial of faulty peers, against unchanged validators.
- **Symptom.** A member repeated an unsigned proposal with 50,000 settings. A validator used 0.94 cores in place of 0.34, and a round of 4 validators took 1.7 s in place of 0.19 s.
- **Cause.** The [check before an action is ordered](bug-member-action-hangs.md) runs on the event loop, and the server priced the request by its bytes alone.
  Small requests were underpriced too: one enrollment took 22 ms at a hospital with 9,000 names. 1,024 proofs of possession took 74 ms.
- **Fix.** A member's action may have only as many CBOR items as 1,024 enrollments. The session charges the items, the hospital's records and the proofs to the member, also if it disconnects.
- **Tests.** `TestMemberActionWithTooManyItemsIsRefusedBeforeItIsDecoded`, `TestMemberIsChargedForTheCheckOfItsAction` and `TestWorkThatASessionChargesDelaysTheNextRequest`.
- **Cost.** An honest member is charged about 70 µs for each enrollment, and 9 µs for each workstation of its quota. The check still runs on the event loop.
