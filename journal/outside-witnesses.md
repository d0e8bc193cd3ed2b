# Outside witnesses, and what auditors lacked

## A rewrite by a quorum

Three of four hospitals restored backups and ran on, and `audit verify` of a new copy printed `valid`. The simulator and the
promise check stay inside the fault limit, so neither could find this. It is no bug in a rule: nothing in a signed log shows
that another one existed.

| Who submits to the witness | Why not, or why |
|---|---|
| Each validator, with its own key | A witness accepts any one key of a log. One hospital could submit an invented head, after which the true log is refused for good. It also needs 60 outbound firewall rules, and new keys at the witness in each epoch |
| Anyone, with the quorum's checkpoint as it is | The same fault. It would also need a new checkpoint format for tools that refuse the `epoch` line, our key names or 40 signatures |
| A threshold key of the validators | Sound, but needs a distributed key generation in each epoch and more signing. Not built |
| **An auditor, with its own key, after it has checked the quorum** | Chosen. The note has three lines, one signature and the origin as key name. Checkpoints, receipts and validators are unchanged |

The witness protocol has no read call, so cosignatures reach other auditors as a published file. An old file is consistent
with any later rewrite, hence the maximum age. The first design stopped there. But validators can serve the submitter one old
checkpoint forever, which keeps the timestamps fresh, so each round older than that age must be witnessed too.

The policy parser of `transparency-dev/formats` 0.1.1 requires URLs, which the specification makes optional, and accepts a
threshold of 0 and one witness listed twice. We use only its cosignature verifier.

The first version of the test took the backups during training. The restored round then stayed in recovery, because backups
hold no share keys and the fourth validator was offline; it had not ended after 85 s. The test now takes them during a pause.

## Statements during a pause

A statement is final once the log has an agreed time after its period, and a paused ledger logged none. A witness's timestamp
does not prove that a head was the latest, and a validator's signed clock does not rule out notices that are still on their
way to a block. Ending one empty round an hour needs no new message or rule, and costs 48 entries a day.

## Workstation records

Each record held all epoch proofs. With proofs of 14 kB, 20 records over two changes took 425 kB, and now take under 56 kB.
Records of one epoch share one file, named by its hash. That is quadratic in epochs, about 70 MB after 100 changes; a linked
list would be linear but reads 100 files for each record. A lost file does not make the record unreadable, since the log has
the same proofs.

## Segments

`audit compress` renames `entries.jsonl` to a segment and only then compresses it, so every intermediate state is a valid
directory. Writing the segment first and truncating afterwards would leave entries in both files after a crash. The index
holds the Merkle frontier at each segment's end, which the signed root authenticates, so `sync` and consistency proofs need
no archived segment. gzip reduced a real log of 492 entries from 208,637 to 72,601 bytes; hashes and signatures are 128 of the
remaining 148 bytes an entry, so no other codec can gain much.

## Converted files

A log with CRLF line ends could be accepted, but other tools would then compute another root for a directory that we call
valid. It is refused with the cause and exit code 1. Policies, receipts, genesis files and `witnessed.json` are not signed as
files, so they are accepted with CRLF, a byte order mark or as UTF-16.
