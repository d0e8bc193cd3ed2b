# Sample quotas, approvals and key possession

Model reviews and trials found four faults in what one hospital could do alone. The simulator and the promise check missed them
because their operators are honest, and each fault yields a log that obeys the ledger's rules.

## Sample quota

Eight workstations that claimed 100,000 samples took 99.9% of the pay without a vote. The quota limits the sum of a hospital's
enrolled `max_sample_count`. A limit on each round's check-ins was rejected: which workstation loses its credit would depend on
the order of arrival, while a refused enrollment tells the operator at once.

Format 1 has no quota. The workstation quota times the setting `max_sample_count` would be 5,000,000 by default, which limits
nothing, so the default is the enrolled sum. It is stored at the first change of the membership; otherwise a revocation would lower it.
A hospital that inflated its enrollments before the upgrade keeps that quota until a quorum lowers it.

## Approvals

`approve 7` waited 3 s for proposal 7, to cover a validator that is one block behind, and so approved whatever took that ID.
An approval now carries the proposal's digest, and only a command that was given the digest waits. A mandatory `--digest` would
break every existing script. To keep those reliable, `propose` waits up to 3 s until the connected validators report its height.

## Key possession

A hospital could enroll the public key of another's new workstation first, and so block it for good. A mandatory proof would
invalidate existing lists. Instead the proof decides conflicts: it names the hospital, and revokes another hospital's enrollment
of the key. Nothing new is stored. Share keys need no proof, since they need not be unique and a hospital that announces another's
only loses its own shares. Validator and auditor keys need a quorum.

## Manifests

A proposed model took default rules and bounds, so frozen tensors became averaged. Float tensors now inherit both by name. A
manifest does not record whether a bound was a default, so an inherited bound does not grow with the new model's values.
