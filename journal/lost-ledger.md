# A lost ledger does not begin again

## Problem

The default backup held only keys. After all four hospitals of a test consortium had restored one, they were ready in round 1
with 2 log entries, under the same ledger ID. An empty store meant both "never ran" and "lost everything". The simulator
and the promise check stay within the fault limit, so they never wiped a quorum.

## Options

| Option | Verdict |
|---|---|
| `restore` marks the directory | Misses a deleted data directory |
| The first start leaves a marker outside the data | Version 1 directories have none, and its loss is the unsafe case |
| **The creation of the key leaves a permission, which the first block deletes** | Its loss is the safe case. Version 1 founders that never started need one command |

The override is a command and not a flag of `validator run`, because a flag would stay in a unit file.

A validator without the permission and without data could ignore the answers of the restart rule until it has a block. One
restored validator would then never become ready in a consortium that has no block yet. It withholds its own answers
instead: it completes the rule with q−1 peers that are intact or new, and a wiped quorum completes nothing.

## What remains

Validators that all restore full backups continue from them, which is the purpose of a backup. They cannot know of later
rounds. `restore` prints the round and the entry count, and whoever has seen a later checkpoint reports the conflict.
