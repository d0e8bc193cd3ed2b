# Fetching and dispersing without guessing a link's rate

## Problem

Repair, shard sums and artifacts each had a loop that took an answer for lost after its time at 100 Mbit/s. On a slower link each
asked again, and nothing could be canceled. Pacing alone did not help.

## Result

Seconds for each of two rounds, one run each, on a busy machine. Seven hospitals in network namespaces, 10 MB, real TCP, no added delay.

| Links | b92a03e | Grants | Grants and the Fetcher |
|---|---|---|---|
| One has 25 Mbit/s; another 100 and an upload. BBR | 11, 60 | 26, 67 | 12, 10 |
| The same with CUBIC | | 12, 74 | 11, 12 |
| One has 25 Mbit/s, a 1 s queue and an upload. CUBIC | | 135, 125; a round's credit lost | 34, 34 |

## Design

A `Watch` gives a sender time for each byte that arrives, at half its fair share of a link like the receiver's. So a trickle ends
like silence. The clock stops while the own downlink is full, since another request could then only take bandwidth from the first.

The `Fetcher` asks k sources, where repair used to ask all q signers. Each failure adds three spares, so 19 liars cause two timeouts in a row.
Under the close bound's attack at 100 Mbit/s, sources served 53,199 answers instead of 154,376, and the close took 130 s instead of 134.
At 1 Gbit/s it took 33 s, against 21 s in protocol 2; the ledger and the attack had changed too, and the cause was not isolated.

## Wrong guesses

- **"Full" meant that grants wait for tokens.** With a rate that is still far too high they never do, and a validator at 15 Mbit/s
  repaired heads that were on their way. More than n−q validators in the middle of a message now count as well. A fetch
  from only k sources on an unmeasured link still takes twice its time, and 3.2 times the bytes.
- **Peers would still serve their sums.** They dropped them a second after the result, just when a slow validator asks. It then downloaded
  twice the bytes, and lacked the model for the next round too. A sum is now kept for a round.
- **Sums could share a class with surplus shards.** The next round's deliveries starved them for 30 s. A receiver now puts two of them from each peer first.
- **No backoff is needed** once repetitions wait for silence. On a test network that reports no progress, 317 shards were served for 30.
- **Judging fullness by class** would let a slow validator replace a slow sender sooner. The substitutes then waited behind the next round's
  shards on their connections, and the sum was complete at the same 34.2 s. It was removed. Expecting more of the last sources did not help there either.

## The close bound

Timeouts would have added four times 6.4 s at 100 Mbit/s, for 278 s. After long repairs, a validator therefore asks k spares at once, which
gives 252 s. Spares come only from idle sources, or cheap negative answers would double the bytes of every repair.

Under a flood it is 299 s, from 446, and the target of 270 is missed. The flood's sixteenth costs 13 s. The other 34 s are repairs
that liars request for honest heads that they did not sign. A source cannot tell those from a victim's, except that a victim names at most
n−q hospitals. One guest chain for each gateway, instead of two, would save 38 s.

## Consensus retransmissions

A sweep with colluding liars on links from 1 Mbit/s failed 3 of 300 schedules. In one, a leader sent 334 proposals in 50 s without a
commit, because its queue was longer than the interval of the retransmissions. The transport now keeps two unacknowledged copies of a message at most,
and all 300 pass. One copy would delay a needed repetition until the next acknowledgement, by up to 500 ms.
