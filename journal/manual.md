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

## A second pass

It removed only what stands elsewhere: on another page, in `--help`, in an error message or in a package comment.

| Text | At 754a0629 | Before the pass, with the later fixes | After |
|---|---|---|---|
| docs/ | 34,971 | 35,641 | About 33,500 |
| CHANGELOG.md | 3,392 | About 3,430 | About 3,200 |

`docs/` still misses its goal by a third.

| Removed | Where it stands |
|---|---|
| The tables of proposals, of the options of backups, studies and statements, and of a witness's exit codes | `--help`. The effects that it lacks stayed |
| The table of make targets, and the simulator's flags | `make help` and `--help` |
| The fields of a benchmark's report, most nested packages, and the constants of the upload queue | Package comments and the constants' comments |
| What two aggregates reveal, which several pages described | `privacy-and-finance.md`, with two further cases in `guarantees.md` |
| The conversion of `noise_ratio` in `upgrading.md` | The changelog |
| 15 rows of the changelog for inputs that are now refused | One list for each release. The error messages name the causes |

The changelog shrank little, because two thirds of it are the upgrade steps of earlier releases, and every release can still be upgraded directly.
The lists of metrics and alerts in `monitoring.md` repeat `/metrics` and `alerts.yml`, but tests require them.

### What the comparison with the product found

Scripts compared the manual's test names, flags and identifiers with the source, and the flags, the public Go API, the JSON fields and the metrics with those of 1aee754.
None of those was missing. Reading the commits found these gaps:

| Gap | Correction |
|---|---|
| The close bound lacked the shares' wait for a quorum's records of the close | The term C, of under 0.2 s. No rounded total changes, and the simulator still checks the bound without it |
| A peer's "about 100 MiB" excluded two requested answers | `limits.md` has their size, from reading the transport's limits. It was not measured |
| Six expected-failure tests were named nowhere, and that of a slow local network had no row | Each has a row |
| The changelog lacked six new entry types, and the unmasked update in `held-update` | Both have a row, and the officers' page names the second |
| "Each unit always restarts" no longer held for the agent | Corrected |
