# A validator that missed its departure kept its share key

**Found by** a model's second reading of [the argument](remaining-access.md) that such a validator cannot delete its secrets.

**Symptom.** A removed validator that reaches no honest former peer keeps the key that decrypts its shares of all check-ins since the last rotation.

**Cause.** Only evidence of the departure deleted secrets, because an honest validator in a partition sees the same silence, and must keep the open round's shares.
That argument is a proof for those shares. It does not cover the key, since the shares are stored decrypted.

**Fix.** After `share_key_lifetime` without a quorum, and at least an hour, a validator deletes the key that the ledger names and all older ones. It announces a new one as after any loss.
A validator that awaits its admission or the ledger's first block keeps its key.

**Cost.** A validator that restarts after such an outage has no shares of new check-ins until the next round.

**Limits.** The time counts within one process, and a machine that stays off runs no rule. The open round's shares stay, and so does a copy of the key in memory until that round or the process ends.

**Test.** `node.TestIsolatedValidatorsDeleteTheirShareKeysAndKeepTheRound` isolates all validators in a round with credits. They delete their keys, restart, publish that round, and run another.
