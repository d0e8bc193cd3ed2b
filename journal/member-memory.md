# One pool of memory for all members

## Problem

Each member had a validator's buffers and queues, and each of its workstation keys had a free model download and 256 KiB of
responses in every round. At 940 faulty members that was 3 to 6 GB, by calculation.

## Options for incoming messages

A member that stalls in a shard looks like an honest one on 10 Mbit/s, which sends each validator 20 KB/s. These were compared on paper:

| Option | Result |
|---|---|
| Wait for a pool of 256 MiB in turn | 940 members that each hold 1 MB for 50 s delay an honest message by over 2 minutes |
| Evict the largest holder | A share is 270 KB, so the honest shard of 1 MB is the largest |
| One message for each member | 1.7 GB, and not fixed |
| **A message without room arrives in a file** | Chosen. It needs memory only from its last byte until the event loop has handled it, which no sender can prolong |

Outgoing messages are small, apart from bodies that all members share. So there, and for members' clients, the holders that exceed
their share the most are evicted. Openings and rosters became bodies for that reason. A body counts for its member from the next round
on, or each member could pin another round's model. The pool recounts only when its estimate is full, so the queues need no hooks.

## Measurements

The growth of the live heap in `transport`'s tests, with both ends of the connections of 96 faulty members:

| Each member | Before, MiB | After |
|---|---|---|
| Stalls in a message of 8 MiB | 776 | 140 |
| Sends 16 requests of 128 KiB | 229 | 12 |
| Does not read an answer of 8 MiB | 811 | 151 |

The test of clients first measured the in-memory network's own buffers, about 400 MiB. It now counts the responses.
A message of 1 MB passes through the spool in 1.9 ms; written in aligned TLS records, and so with direct I/O, it took 11.9 ms.
A queue also kept the last message that it had written, so each idle link could pin a model.

## Rules removed from the rate limits

13 of 22 constants remain in `ratelimit`. The pools and the [downlink limit](light-gateway.md#floods-of-the-downlink) add 7 to `transport`.

| Removed | Why it is not needed |
|---|---|
| 4 connections for each key, and 64 for its hospital | A key has 8 instead of up to 32. A hospital of 40 then has 320 instead of 224 |
| A key's allowance of two rosters, with its own base | The first roster is free, like the first model |
| A price for the handshake | It was charged at the first request, which a flooder never sends |
| Polling the members' pool, and a least burst | Waiters take turns at the pool |
| A least body size | The caller's limit has the same one |
| A cap on one charge | It made a model cost a member half its price |
| The own standby's higher rate | It no longer fetches blocks |

## Open

- TLS and stacks are not pooled: about 0.8 MB for each gateway at worst, by calculation. The kernel bounds socket buffers only by `tcp_mem`.
- With less than 1 GiB of free disk, members that fill the pool make the large messages of honest ones fail.
- The shard that a restarted gateway fetches exceeds its share, so hundreds of faulty members could have it evicted.
- Members that do not read can hold the pool for bulk responses, and so delay another member's `audit sync`.
