# A hospital could choose its position on the neighbor ring

Found by a model's review of the code.

**How it showed.** Among 1,000 hospitals, 60 checked in as many workstations as a victim, and 58 became adjacent to it. With 60 validators,
24 adjacent hospitals that control the dropouts can expose an update, and 37 can abort every round. That exceeds the fault limit, but is under 4% of the hospitals.

**Cause.** The ring was [sorted by size](neighbor-graph-and-unmasking.md#a-ring-by-size) to save masks, and a hospital chooses its size.

**Fix.** From protocol 4 on, the order is a pseudorandom function of the roster's digest alone. The roster states that in `HasRandomRing`, so
workstations, gateways and investigations agree, and blocks of protocol 3 replay with the sorted ring.

**Test.** `round.TestHospitalsCannotChooseToBeAdjacentToAVictim`.

**Cost.** On `six-hundred`, the earlier measurement gives a mean degree of 82.2 in place of 64.9, and a largest one of 787 in place of 164. Workstations
expand 27% more masks and validators 20% more. Consortia of at most 61 hospitals have no ring.

**What remains.** Whoever checks in last and knows the whole roster can try mask keys for a favorable digest. By calculation, 50 colluding hospitals of 1,000
need over 10¹⁵ rosters for 24 adjacent ones, and 100 over 10⁹.
