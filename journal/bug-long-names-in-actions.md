# Long names in an action blocked every event loop

**Found by** a model's trial of faulty validators and members against the peer protocol.

**Symptom.** Four revocations of a name of 4 MiB cost each validator 8.0 s of processor time, and silenced it for 2.7 s at a time.

**Cause.** An action was ordered with names and addresses of any length, and its refusal quoted and escaped them before the text was cut.

**Fix.** In protocol 4, an action with a text above 1 KiB is invalid. The same round then cost 0.36 s.

**Test.** `TestActionWithOversizedTextIsNotOrdered`.
