# Shortening the manual

The goal was a README of 600 words and 25,000 in `docs/`, without losing a reason or a limit that still holds.
The counts are those of `wc -w`, which includes code and about 2,800 table separators.

| Text | At 63e07d21 | After |
|---|---|---|
| README.md | 1,039 | 491 |
| docs/ | 41,776 | About 34,700 |
| CHANGELOG.md | 5,064 | About 3,400 |

`docs/` misses its goal. The pages were already dense, so the gain came from deleting text and not from rewording it:

- The constants and special cases of sealing, relays, failover, downloads and deadlines left `protocol.md`. Comments in
  `core/gateway`, `core/relay`, `client/failover` and `node/deadline` give their reasons.
- Edge cases of commands, such as each signal that ends a trainer, left the guides. The pages of 63e07d21 have them.
- Disaster recovery moved from `operations.md` and `trust.md` to `recovery.md`. The tested script is unchanged.
- The changelog lost its lists of additions and costs, and the breaking changes that a later release undid.

What remains is mostly promises with their conditions, limits, settings, formats and tested scripts. Two ways to reach the
number were rejected: moving pages out of `docs/`, which shortens nothing, and denser sentences, which a new reader cannot follow.
