# A member's gateway with a slow link stayed ready beside its standby

**Found by** a model's review of the same rule for validators, and shown in virtual time with a round trip of 3 s.

**Cause.** Only the ledger measured round trips, and a light gateway has none.

**Fix.** The gateway times its polls of the standby's state, and applies the validators' `SlowLinkDetector` to the q-th smallest time.

**Cost.** A participation request and its report have one more field. One validator is polled each second, so by calculation 60 validators
need about 30 s to show a slow link and 40 s to show its end.

**Test.** `light.TestMemberWithALongRoundTripIsNotReadyBesideItsStandby`.
