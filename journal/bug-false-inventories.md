# Faulty members stalled the ledger with false inventories

**Found by** a model's trial of faulty validators and members against the peer protocol.

**Symptom.** 100 members that each announced 4,096 unknown payloads a second, within their rate limit, let 4 validators on three cores publish no round in 60 s instead of 68.

**Cause.** A validator kept every announced digest, and visited them all after each ledger event once a pass took longer than its interval. Nobody was charged for that time.

**Fix.** It keeps 8 offers of a light gateway and 768 of a validator, and the interval is at least ten times the last pass, up to 1 s. The same run then published 58 rounds for 60.

**Tests.** `TestOffersOfOnePeerAreBounded`, `TestSlowPassOverOffersLeavesTheEventLoopFree`.

**Cost.** A validator that has missed many payloads of one light gateway fetches 8 from it for each announcement.
