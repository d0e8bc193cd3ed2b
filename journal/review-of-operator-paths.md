# A model review of governance, operators, invitations, spooling and witnesses

A model that wrote none of the code read it as f colluding hospitals would, with their old keys, standbys and workstations. It followed
one update from the trainer's file to the next model. The spool, operator, invitation, dashboard and witness code had had no review.
It did not read the consensus rules, the share encryption, the norm proof, the kernels or the float encoding. It is a reading with
targeted tests, not a proof.

## Faults

Each test was seen failing before its fix.

| Fault | Fix | Why the tests missed it |
|---|---|---|
| **The proposer of a new validator chose its share key.** Approvers see only the identity key, and only the proposer's own command checked the request. Until the newcomer's rotation took effect, a round later at best, f hospitals could decrypt f+1 shares of each check-in at their gateways, and so unmask a guest's update. ca54d32 has it too | The proposal carries the request's signature, and every validator verifies it: `TestProposerCannotSubstituteTheShareKey` | The simulator's proposer is always honest, and the privacy tests have one epoch |
| **`model export` with the founding genesis file took the highest epoch.** A quorum of former founders outbid an honest answer with a longer forged chain, and a forged first epoch was the fallback when an honest validator refused | All chains are merged. Two chains are an error, and only the latest epoch is used: `TestEndedEpochSuppliesNoModelIfOneValidatorIsHonest` | The tests of ended epochs cover validators, workstations and `audit sync` |
| **`governance approve ID` approved another proposal** after a typing error, or if a faulty hospital took the ID that a script expected | See below: `TestApprovalWithoutADigestMustBeUnambiguous` | Only a proposal that did not exist yet was tested |
| **An invitation replaced a key** that had been enrolled after it began, although its help says that it never does | Each join reads the enrollments again: `TestGovernanceScripts/invitation` | The unit test has no ledger |
| The first join after a restart of the validator failed on a closed connection. 15 idle minutes close it too | The same read waits for the validator | The guide's test joins at once |

**The share key.** Printing it would leave the check to people. Starting with a key that nobody holds would make each newcomer a failed
validator for a round. A new signature in `request.json` would void the requests of version 1, so the proposal repeats the three other
fields that the existing signature covers. A proposal that version 1 left open has no signature and stays valid, so the upgrade steps
say to withdraw it.

**Approval without a digest.** The command asks only the own validator, whose key it pins, and the ledger never reuses an ID. So
`approve 7` approves what `show 7` printed at any earlier time, and no other hospital can alter that. The danger is a wrong ID. Always
requiring the digest would break every script written for version 1, and a prompt would not protect scripts. With a wrong ID the
intended proposal awaits approval too, so the digest is now required whenever two do. A hospital that approves the only open proposal
unread still can.

## What held

| Subject | What was checked |
|---|---|
| Spool | A running sum keeps the file of each dropped member for as long as it may be subtracted, and takes no update after a seal. A released upload frees nothing while it is read. Guests leave memory and disk for the own hospital. A disk error blames no member |
| Chains and the close | A parent from another chain, early children, siblings, and k+f digests against one candidate |
| Rollback | Its target stays retained while the proposal is open. A model of version 1 without a manifest is refused |
| Backups | No share key or share, and no path outside the archive's root |
| Dashboard | A workstation's report becomes a label only from a fixed list. A gap in the log ends a round's entries, so it never reads as "not credited" |
| Witnesses | One key under two names, stale cosignatures, redirects, and the submitter's check of the quorum |
| Migration | Acknowledgements cover the protocol version, so a reopened round accepts no old certificate |

Left as they are:

- A faulty witness with the keys of an ended epoch can raise a false `fork`. A true rewrite looks the same. The docs denied this, and now state it.
- One witness that falsely refuses stops `audit witness` until it is removed from the policy.
- `replace-key` keeps the workstations and the standby that a thief has enrolled. Revoking them all would stop the hospital at each routine
  change of key. The walkthrough now says to check them.
- One hospital chooses its standby's address, to which all validators then send TLS handshakes.

## Replaced tests

Each product mutation ran against the old and the new test.

| Test | Verdict |
|---|---|
| `TestProbesSetTheRateOfAPacedPeer` | Weaker: it detected 6 of 7 mutations, and the old one all 7. At 100 kB/s an interval has one chunk, so counting only the last chunk passed. It now runs in virtual time, and has its old workload again |
| `TestSlowDownlinkSlowsOnlyItsOwnPath` | The change hid a fault. With the slow peer's writer first, the queue is 2.7 s against a limit of 0.4 s, and the utilization 0.57 against 0.8. That peer's replies to probes wait behind its own queue, so nothing slows its path in time. [Fixed](#slow-downlinks) |
| `checkStoreSize` | Equal on three mutations that stop the pruning, which neither version detects in the stall schedules, because those end first. It exempted junk payloads for ever, and now does so only for retained rounds. The bound is loose: 50 rounds detect that nothing is pruned, but not that payloads are kept. The ledger's own test detects each of the three tables |

### Slow downlinks

A path that is more than 12 probes behind a quorum's replies now counts as congested: `TestSlowDownlinkDrainsAfterTheInitialBurst`
failed 60 of 60 runs before. A limit of 6 would throttle a peer that is always half a second further away.

The check also showed that a half-life of 160 ms for the remembered delay, which had just replaced one of 3.5 s, failed the older test
in a third of its runs. The delay jumped to its cap with each queue, so the rate fell far below the downlink's and then overshot it.
The limits are a queue of 400 ms and a utilization of 0.8, and a share of 0.75 after one second of congestion.

| Rule | Result |
|---|---|
| Half-life of 160 ms | 20 of 60 runs fail; share 0.84 |
| 400 ms; 480 ms | 2 of 100 fail; the share falls to 0.74 |
| A half-life that grows with the congestion, in 4 variants | 0.7% to 3% fail, on the queue or on the utilization |
| **800 ms, and each reply raises the delay by a quarter at most** | None of 1,260. In 420 of them: queue at most 382 ms, utilization at least 0.87; share 0.89 |
| The same with a target queue of 0.5 or 1.5 MiB | Queues of up to 580 and 1,743 ms |

A brief congestion now leaves little to forget. After one of several seconds, the full rate returns five times later than with 160 ms.
These figures are from virtual time; the rule has not run on separate machines.

## Fixes that had no failing test

| Undone | Test that fails |
|---|---|
| Retention of replaced models, of pins, by periods, and of their files | Three tests in `retention_test.go`, and the script `model_export` |
| The export of the log: from the data, from a backup, the check of its root, its epoch proofs | `TestVersion1LogIsExportedFromDataAndFromABackup`, `TestDamagedLogIsNeitherExportedNorBackedUp`, and by its timeout `TestRemovedHospitalExportsItsLogWithoutAQuorum` |
| The refusal of another protocol version, and its name | `TestHandshakeRefusals`, `TestUnequalVersionsAreNamed` |
| The restart after corruption found while the records open | The new `TestCorruptionFoundWhileTheRecordsOpenIsRefilled` |

## Dead and repeated code

`deadcode -test` finds no unused product function. `store.Memory` is now `testing/memorystore`, at the price of exporting a batch's
operations. `audit.Receipt` is an alias of `workstation.Receipt`, and package `store` reads whole files in one place.

`WrapHost`, `MessageObserver` and `RunPeer` stay in package `validator`. The documented faults and the consensus benchmark of
`fedledger-bench` need them, and moving them would export the whole event loop instead. `ApplyAggregate`, `AverageModels`,
`NewFlatModel` and `NewVectorSource` also stay, because the tests of several packages share each.
