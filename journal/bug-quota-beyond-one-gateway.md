# Accepted quotas exceeded what one gateway can serve

- **Found by** a model's calculation from the ledger quotas.
- **Symptom.** One hospital could have a quota of up to 65,000. In virtual time with 4 validators, 712 of 13,000 punctual check-ins were refused.
  A standby's ledger quota was smaller still, and was documented as suiting 400 workstations.
- **Cause.** Only the sum of the quotas was checked. A gateway has 4 to 16 groups of 768 check-ins, a validator orders 12 MiB and a standby 2 MiB,
  and a light gateway's events hold about 10,000 workstations.
- **Fix.** Founding and proposals refuse a quota above 3,000, or one whose payloads can exceed 6 MiB: 1,024 with 60 validators, and 455 with 148.
  They also refuse a further validator that would put a quota above the limit. A standby's ledger quota now grows with its hospital's.
  Larger limits for validators would have lengthened the close bound for every consortium.
- **Existing ledgers** stay valid. A quota above the limit is kept, but its excess may not grow.
- **Tests.** `TestQuotaBeyondOneGatewayIsRefusedAndAnExistingOneBlocksNothing`, `TestFoundingRefusesAQuotaBeyondOneGateway` and
  `TestPayloadsOfTheLargestHospitalFitTheQuotaOfEachGateway`. In one run in virtual time, a member's gateway got all 3,000 check-ins admitted.
- **Cost.** The limit allows for faults, so it refuses some quotas that work without any. A faulty standby of a large hospital may order up to 8 MiB.
