# The processor time of one update

## Problem

An update cost a gateway of 400 workstations 57 core-ms, against a target of 35, and a real agent 177 to 195, against 130.
Both targets are still missed, the first narrowly.

## Result

Three alternating runs on 32 idle Zen 3 cores. The gateway's scenario has `"hospitals": [400, 3, 3, 3]`, 5,000,000 parameters, a
burst, no fault and two rounds. It ran as `GOMAXPROCS=8 taskset -c 0-7 fedledger-bench run`, which checks each sum. The gateway's figure
is the validator's processor time for the whole round, divided by 400.

| | b92a03e | dd80dae |
|---|---|---|
| Gateway, core-ms | 108, 48; 49, 47; 44, 43 | 36, 37; 38, 40; 33, 34 |
| Its memory, GB | 1.27 to 1.33 | 0.40 to 0.45 |
| All processes, core-seconds | 77, 49; 50, 49; 48, 45 | 48, 48; 51, 49; 46, 45 |
| `ingest_s` | 9.4, 6.0; 5.7, 5.9; 5.6, 5.4 | 5.6, 5.9; 6.1, 6.3; 5.6, 5.7 |

b92a03e had taken 85 core-ms on other machines. This one does not return freed memory to its hypervisor, which probably made the page
cache expensive only in the first round. **Here the ingest is no faster than in b92a03e:** the other processes use what the gateway saves.
On loopback, either end can be charged for TCP's work; whether that explains it was not examined.

The agent has 3 neighbors, and masks for 59 cost about 40 core-ms more. Each figure is a mean from `python/tools/measure_training.py`, of
14 rounds in the first row, 6 in the next two, and one for the large model.

| Parameters, interface | Core-ms, b92a03e | dd80dae | End of training to receipt in ms, b92a03e | dd80dae |
|---|---|---|---|---|
| 5 million, socket | 262, 328, 214 | 174, 170, 156 | 228, 233, 200 | 171, 172, 156 |
| Command | 223, 218, 320 | 163, 173, 172 | 331, 340, 324 | 229, 237, 249 |
| Flower | 233, 238, 220 | 168, 168, 177 | 269, 267, 240 | 185, 186, 191 |
| 100 million, socket | 3,720, 3,720, 3,470 | 2,660, 2,600, 2,750 | 6,587, 6,486, 5,524 | 2,545, 2,303, 2,386 |
| Command | 3,330, 3,690, 3,190 | 2,490, 2,580, 2,580 | 5,767, 6,656, 5,582 | 2,611, 2,728, 2,653 |
| Flower | 3,290, 3,780, 3,350 | 2,580, 2,760, 2,520 | 6,007, 6,457, 5,709 | 2,780, 2,720, 2,638 |

For the small model, Python adds 20 core-ms on the socket, 100 with Flower, and 1,050 as a command, which starts the interpreter in each round.

## The gateway

### Adding on arrival

A spooled update was read back for the running sum, because a sealed sum must not hold a part of an upload in progress
([update-spool.md](update-spool.md)). Now each chunk is added as it arrives, and sealing splits the sum: the batch or the rest, whichever has fewer
updates, is read back and moved to a new sum. At most 64 incomplete uploads are in a sum, so slow links cannot make a batch wait for
gigabytes; others join when complete, as before. A sum whose move meets a disk error is not used, and its batch reads its own files.
The checksum is now CRC-32 with the IEEE polynomial, which Go vectorizes: 1.1 instead of 2.8 core-ms a pass on Zen 5.

With 200 workstations on an overloaded Zen 5, in one run each, both changes together took the gateway from 11.7 and 11.1 core-seconds to 10.4 and 10.0,
and `ingest_s` from 5.0 and 4.5 to 3.6 and 3.7.

Keeping updates in memory until they are complete was rejected by calculation: `ten-times` has no memory left within 1 GB.

### Sockets and the disk

In a profile, 8 of the 13 core-ms of socket reads were acknowledgements, each of which made the kernel send more of the sender's
full buffer. Gateway core-seconds for 200 workstations on Zen 3, as the range and median of three or four alternating runs of two rounds.
Compare only within a series.

| Series | Option | Core-seconds | Decision |
|---|---|---|---|
| 1 | None | 7.6 to 9.0; 8.4 | |
| | Read ahead 256 KiB under TLS | 7.5 to 9.0; 8.0 | |
| | `TCP_NOTSENT_LOWAT` of 256 KiB | 7.0 to 8.1; 7.4 | All processes: 22.2 instead of 23.4 on average |
| | Both | 7.0 to 7.8; 7.3 | No reading ahead, for the third time |
| | Both, with CUBIC instead of BBR | 7.5 to 8.6; 7.9 | |
| | Both, with 16 uploads at once instead of 64 | 7.4 to 8.4; 7.9 | |
| 2 | A limit of 1 MiB | 8.3 to 10.5; 9.3 | |
| | 256 KiB | 7.4 to 8.7; 8.1 | |
| | **64 KiB**, as between validators | 6.8 to 8.1; 7.7 | Kept |
| | 256 KiB, with spool writes of 1 MiB | 6.2 to 8.9; 7.9 | |
| | 256 KiB, with `fallocate` and one check of the free space | 7.0 to 9.0; 8.2 | |
| 3 | 64 KiB | 6.6 to 8.0; 7.5 | |
| | Add a chunk before its write, while it is in the cache | 6.6 to 8.1; 7.6 | |
| | `SO_RCVBUF` of 128 KiB | 7.3 to 8.6; 7.9 | |
| | 12 uploads at once | 7.3 to 8.0; 7.8 | |
| | Those three | 7.6 to 8.4; 8.0 | |

I expected fewer concurrent uploads to keep the chunks in the cache and gain most. They gained nothing.

What remains on Zen 5 is about 8 core-ms for AES-GCM, 11 for the kernel's reads, 3 for TLS's copy, 4 for BLAKE3, and the spool. Go's AES-GCM
uses no VAES, in 1.27 either. A vector version might save 6 core-ms at each end, but needs our own GCM and TLS record layer, so it was not built.
A simulated workstation's largest part is its masks, which are near their limit ([mask-expansion.md](mask-expansion.md)).

### Earlier optimizations, each alone

`full-count` on one machine of 32 Zen 3 cores, three alternating runs of two rounds, on a busy host. A gain below about 10% would not show.

| | `round_s` | Core-seconds | Decision |
|---|---|---|---|
| With both | 9.15, 7.28; 6.87, 6.82; 5.58, 6.21 | 167 to 221; median 185 | |
| Without raw system calls on sockets | 6.40, 5.82; 7.66, 7.23; 7.08, 6.70 | 164 to 203; 186 | Deleted. In series 1 they gave 7.3 against 7.7, within the noise |
| Without the store's idle flush | 6.24, 5.87; 6.59, 6.16; 6.96, 7.00 | 164 to 188; 177 | Deleted |

The rule that keeps no update in memory below a quarter of a hospital's stays. Without it, series 1 took 6.6 to 7.8 core-seconds,
which is no less, and 1.42 GB instead of 0.45.

The server's timeouts assume no link rate: a transfer fails after 30 s without a byte, or if it averages under 32 KiB/s. Requiring that rate in each
30 s was rejected without a trial. A client could still hold its upload until the deadline at that rate, and a briefly starved honest one would start again.

## The agent

Core-ms at 5 million parameters, in three alternating runs of 10 rounds on Zen 3:

| Change | Without | With | Decision |
|---|---|---|---|
| 4 threads instead of 32 | 219, 219, 227 | 215, 195, 209 | |
| **2 threads** | 219, 219, 227 | 193, 189, 187 | Kept. The receipt takes 7 ms longer, and encoding 100 million parameters takes 0.4 s |
| Huge pages for the three buffers (b5fdebb) | 176, 193, 204 | 171, 182, 184 | Reverted: at 25 million parameters, 753, 740, 663 became 847, 780, 757 |
| Timer slack of 1 ms | 171, 182, 184 | 161, 174, 169 | A setting of the host, which the trainer would inherit |

Loading the noise's quantiles in a loop without a call took that loop from about 9 to about 6 core-ms, in two profiles on a loaded machine.
A profile of 236 core-ms with two threads had 55 for encoding, 31 for Go's scheduler and monitor thread, 26 for sockets, 24 for fresh memory,
18 for SHA-256, 17 for AES-GCM, 17 for masks and the fingerprint, and 6 for garbage collection.

**The slower receipt** was not in the agent. b92a03e did not pace loopback peers. Now pacing starts at 1 Gbit/s, and with 4 validators a shard
is half of the model. The demo now sets `link_mbit_s`, which took the receipt from 328, 331 and 347 ms to 168, 180 and 178. Separate hospitals
gain nothing from that.

**The timeout on large models** was the 45 s that the earlier comparison allowed for a run. With 100 million parameters a round of the demo took 20 to
32 s, in b92a03e too, and the script needs two rounds for its first row. A round now takes 11 to 12 s.
