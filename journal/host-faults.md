# Faults of the host: name servers, descriptors and file owners

Model reviews of b92a03e replayed incidents that were reported against etcd and Tendermint. Four of them worked here too.

## A dead first name server

A resolver waits 5 s before it asks the second server. The lookup was inside the connect timeout, of 3 s for a client and
2 s for a peer, so an agent earned nothing.

| Option | Result |
|---|---|
| A longer connect timeout | Not built: each failover from a dead validator would wait as long |
| The lookup outside the timeout, and nothing else | Not enough: every new connection would take 5 s |
| The last addresses at once, refreshed in the background | Not built: after a changed record, one dial would fail that works today, and the workstation would leave its own gateway |
| The lookup outside the timeout, and the last addresses after 250 ms | Chosen. Only a process's first dial of a name waits. With one dead server, a restarted validator executed 3 rounds in 10 s; after a changed record, in 5 s |

Even "no such host" keeps the last addresses, because the handshake checks the key. `net.Dialer` races only the addresses
that it has resolved itself, so `dialAddresses` does that now.

## Descriptors

The limit on unauthenticated connections was a constant 4,096. With that many descriptors, 4,090 idle connections made
the next write of the store fail, which ends the validator. Authenticated clients, spooled updates and the dashboard's
connections had no total limit at all.

We considered closing each socket whose descriptor number is near the limit. That protects the store with one comparison,
but lets a flood hold all other descriptors. So each use has a fixed share of the limit (package `descriptors`), and
connections are evicted fairly within theirs. Peers are never evicted; a validator with more than their share holds logs
a warning.

## Files

`CreateFile` wrote under the final name, so a killed backup looked like a backup and blocked the retry. Key files were
linked from a temporary file, but exFAT and many network shares, which are typical backup media, have no hard links.
A fixed temporary name with a lock would let another user plant that file in a shared directory. Now each call writes a
random hidden name, deletes the other temporary files of the same path, checks that the path is absent, and renames. The
deletion both frees a killed call's space and makes a concurrent call fail. One implementation replaced three, and `renameio`.

Root's `encryption apply` replaced the service user's keys with root's. Dropping privileges to the directory's owner
would have kept root from reading its own encryption key. Giving every new file and directory the owner of its parent
would have handed a backup, or a new hospital's key, to whoever owns the parent. So files and subdirectories inherit
inside a service's directory, while a backup, an encryption key and a new top directory stay with the caller.

## Backups

A backup was plaintext unless a key was set. Creating a key automatically would have put it on the disk whose loss the
backup is for, so the command now refuses without a recipient or `--plaintext`. age refuses to mix post-quantum and
classic recipients. Dropping the host's key would have made a restore on that host fail later, so the backup goes to both,
with a note.

## An agent's damaged files

Antivirus quarantine, a disk image or a file system's repair can empty a file that was synced. An empty `trust.json` or
last record then stopped the agent at every start. Both can be derived: the trust from the last receipt, and the record
from the ledger. So a damaged record reads as one that a restart has interrupted, and the backlog completes it. The agent
reads back only to the first intact record, to keep its start independent of its age. A validator does not continue
without its `trust.json`, because after a lost disk nothing else protects it from ended epochs; its error names the fix.
