# A founding workstation never earned under a new name

A model's trial of clients found it. After `hospital revoke` and an enrollment of the same key under another name, the agent entered no round.

**Cause.** An ID belongs to a name, and the client required a key of the genesis file to keep its ID.

**Fix.** The client accepts another ID once f+1 hospitals state it, or its own hospital repeats it while no gateway has stated the expected one.
Without any check, one faulty gateway's false ID would cost a round.

**Test.** `TestRenamedFoundingWorkstationEarnsCredit`.
