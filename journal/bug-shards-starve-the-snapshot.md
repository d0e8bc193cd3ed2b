# Shards kept a returning validator from its snapshot

**Found by** a model's trial of [the resumed downloads](bug-snapshots-without-end.md): a validator on 10 Mbit/s fetched no piece of a model of 10 MB for 6 rounds after an outage.

**Cause.** A trace of its messages showed that it had not left its old round. It had asked for a small snapshot, which has the default priority.
Gateways sent it 15 MB of shards in each round of 12.5 s, which filled the link, and which it could not use. In one run the snapshot took 3 rounds, and in another it had not arrived after 5.

**Fix.** Once a snapshot has taken 3 s and f+1 validators state a round two ahead, the validator declines the queued shards once a second (`declineEarlyShards`).
In two runs it then caught up within one round.

A higher priority for snapshots was not built: any peer could then hold up a sender's shards with requests.

**Cost.** A declined shard of the round that the validator then reaches comes again only after the gateway's probe. Fragments from relays are not declined, and no run had any.

**Tests.** `catchup.TestValidatorGetsASnapshotAlthoughShardsFillItsLink`, `catchup.TestOneFalseHeartbeatDeclinesNoShards`.
