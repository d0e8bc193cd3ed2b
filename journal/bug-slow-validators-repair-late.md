# Validators on slow links repaired a liar's shards late

Found by a model's [trial of relays](trial-of-relays-and-column-blocks.md#open), and again in a run of `foundation-late` on 55 machines.
Beside two liars, the sums were decoded 41 to 53 s after the close, against 10 to 16 s without faults.

## Cause

The decoding needs the digests of k+f = 21 validators, and only 21 are fast. Two liars so make two slow ones necessary, which lacked the shards that the liars had withheld.
A slow validator repaired nothing before the close, although its downlink had been idle for minutes. It then waited for the time of 2k shards, 26 s at 300 Mbit/s, in case the fast ones sufficed.

## Fix

- Before the close, any validator repairs a head once its downlink has been idle for the time of that repair, while the gateway is not busy and sends less than its approved link allows.
  Batches of other gateways no longer restart that wait. Spare shards that trickle from a slow link keep the expected rate, and cause no repair.
- After the close, a slow validator waits 1 s for the digests of the fast ones. It still cancels its repairs once k+f sums exist, so they block no stripes.

In a copy of that scenario with 13 validators and 10 MB, the time from the close to the aggregate beside two liars fell from 21.9 to 2.2 s. Without faults it stayed at 1.3 s. That is one run each, with the [changes to relays](relays-after-the-deadline.md).

**At full size it [only fell from 45 to 35 s](runs-with-spread-arrivals.md#what-stands-in-the-way).**

## Cost

A slow validator may repair a head that a child then replaces, or whose sum nobody needs. That takes k shards of an idle downlink, and a later message of a source waits for one of them.
By the code, a hung upload causes that too: its gateway holds the head's spare shards until the cutoff, and is no longer busy.

## Tests

`aggregator.TestSlowValidatorRepairsOnceTheUnmaskersSumsAreMissing` failed before. `aggregator.TestValidatorOnASlowLinkExchangesOnlyStripes` forbade any repair on a slow link.
It still does if the close follows the uploads at once, and after the close, and now requires one in the idle time before it.

## Other reports of those runs

| Report | Finding |
|---|---|
| One validator sent 46.8 GB in the round with liars | It was the liar. It sent a wrong shard again after each refusal: 1,197 of 36.4 MB |
| Waits of 51 and 37 s for a quorum, with 31 of 40 validators running | Not reproduced. The figure is the largest total of one validator in a round, and includes its own suspensions. The later run had two of 4 s, on contended hosts: one named only the reporter, and one 28 of its 30 peers |
| A close of 7 s after the last certificate in `late-arrivals`, beside a withholding validator | Seen in two runs before this fix, and in none of five traced ones. Not explained |
| Two view changes in each first round | The traced one was in view 1, while the processes were still connecting |
