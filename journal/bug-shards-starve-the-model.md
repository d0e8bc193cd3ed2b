# Shards kept a returning validator from its model

**Found by** a model's [trial of a returning validator](bug-stripes-discarded-without-the-model.md) on 10 Mbit/s with FedAdam. Its workstation lost 9 rounds after an outage.
A round of 12.4 s carries 15.5 MB, of which the aggregate needs 4.7. The 30 MB of model and state therefore need 2.8 rounds, and the round in which they end is lost too.

**Cause.**

- Shards have priority, and took about 7 MB in each round. The other validators had certified their batches already.
- While a round's stripes were on their way, the base model kept the position of the next one in the downloads, but the base state did not. Older models and aggregates went first.

**Fix.** A validator that lacks the inputs of both this round and the previous one declines the shards of finalized batches, and ignores their probes until the close (`IsDeferringShards`).
It cannot vote for a result, so no round that meets the close bound depends on it. It still receives and signs each batch that lacks a certificate. The base state keeps its position (`findBase`).

| Product | Rounds until the state is current, in virtual time | Rounds lost on real processes, one run each on a loaded machine |
|---|---|---|
| Before | 15 | 9 |
| Declining, but answering probes | 17, because the gateways sent each shard again | |
| The base state's position alone | 15 | |
| Declining, and ignoring probes | 10 | 4 |
| Both | 3 | 4 |

**Cost.** If another validator fails after the certificates, this one needs its shards after the close, in addition to the model. A decline also cancels a later batch of the same gateway, until its probe.

**Limit.** Fragments from relays are not declined.

**Test.** `catchup.TestValidatorGetsTheModelAlthoughShardsFillItsLink`.
