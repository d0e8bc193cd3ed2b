# Leader election and timeouts

**Problem.** With the next 19 leaders dead, CometBFT committed nothing for 59 s and SmartBFT for 173 s. We allow 10 s.
The same timeouts must also work for 60 processes on one saturated machine.

## Who leads

Three designs were rejected on paper, not built:

- *The leader is a function of the view, and a view change jumps over dead validators.* The restart floor V+2 assumes
  that views advance by one. With jumps, a restarted validator would wait two leader changes before it may vote.
- *One signed view change for each dead leader.* That is 19 rounds of 3,600 messages, each round with a sync.
- *Timeouts nominate the next leader, and the certificate decides.* A faulty validator can build two certificates from
  different subsets, name two honest leaders, split the vote, and repeat.

Chosen: terms, separate from views. Safety needs no unique leader, so term requests are unsigned and unsynced. They use
Bracha's amplification (join at f+1, enter at q) and can jump. A validator that suspects the leader keeps voting, so one
slow validator costs no view even when exactly 40 are up.

Heartbeats take 5 s to show that a validator is dead. An election shows it at once, because every live validator takes
part. So a leader that missed its own election is dropped after half a timeout, and the next request skips all that
missed it. Simulated first commit at 60 validators and 40 ms: 0.40 s with 19 known dead, 0.85 s with 19 just killed.
Leaders that take part in elections and then stay silent cost a full timeout each: 8.70 s. That case set the base timeout
of 400 ms. A 39/21 split of 8 s resumed in under 1 s, and so did a split of an hour at 6 validators.

## How long to wait

Doubling after each failed term would compound over dead leaders. The timeout grows on three other signals: this
machine's own sync and timer delays, f+1 failed terms in a row, and a term whose leader proposed without a commit.
Tests commit with syncs of up to 2 s and with a round trip of 2 s. The three signals were not measured separately.

**Wrong guess.** At first any ended term with a proposal doubled the timeout. Censors propose and commit, so they raised
it to its cap: 19 censors in a row delayed a payload by 115.2 s. Two changes, measured only together, gave 17.1 s: a term
with a commit does not count, and a new leader gets 2 timeouts instead of 4 for overdue payloads.

## A censor that keeps its followers behind

All figures from here on are simulated time, from the tests of `internal/ledger`.

A validator more than four blocks behind skipped its censorship check, because its pool was outdated, and went on voting. A
leader that gave each payload to another quorum kept all 11 honest validators of 16 behind, and censored for the test's 30 s.

Only dropping the exception would let a hospital on a slow link suspect every leader, and beside f liars one honest suspicion
ends a term. So a validator now judges the leader as of the latest time whose commits it has executed, and votes only with the
whole certified chain. A limit in blocks was rejected on paper: skipped views can put any number of certified blocks above the
last commit. The chain is that of the validator's own highest certificate, since an older one in a proposal is not yet verified.
Six healthy commits at 60 validators took 0.783 s before and 0.784 s after, with different random jitter.

## Slow disks

The timeout followed the own disk, up to 2 s and with a half-life of 2 s. After an idle time each leader was deposed during the
sync of its proposal, so no follower ever measured a sync. Pongs now carry the sync time, a ping renews an old measurement with
a small write, and the limit of 2 s on the round trip is gone. The own syncs no longer count separately.

| First commit after an idle minute | Before | After |
|---|---|---|
| 60 validators, syncs of 500 ms | 13.5 s, 21 terms | 3.3 s |
| 16 validators, syncs of 8 s | None in 15 min | 40.5 s |

A sudden change to syncs of 30 s costs one term. A dead leader after the disks recover costs 0.75 s. Rejected on paper: a longer
memory of the own disk (f+1 fast disks still depose everybody, and an outage lingers), and a sync before each pong (a liar's
pings would keep every disk busy).

The doubling after failed terms fell by one step in 10 s, and the simulator found it at 3.2 s, 14 s after an outage. It now
falls at each commit to what that commit needed, and ends after 5 idle seconds.

## Slow leaders

A leader with 150 ms more each way met every timeout, and a commit took 1.03 s instead of 0.13 s. It is now replaced in its fourth commit.

| Measure | Verdict |
|---|---|
| The leader's own ping | On paper: a liar answers pings at once |
| The time of each step | On paper: a liar makes fast steps with its own payloads while others wait |
| The time by which the oldest payload exceeds ten quorum round trips, in a leaky bucket | Chosen |

Liars that answer pings and withhold votes make every leader wait for distant validators. A fixed number of replacements would
let them spend it and keep a slow leader. Doubling the allowance after f+1 slow terms gives them only about the delay that they can
cause under an honest leader. Two first attempts failed, with 2 liars and 2 distant validators of 7:

- Each validator counted only the terms that it had suspected. One suspicion suffices beside the liars, so with 120 ms of distance
  10 terms still ended in minutes 2 to 4. Counting each term with overdue commits gave 6 terms in 6 minutes.
- With 300 ms, 86 terms ended in every 30 s. Timeouts carry votes, so late certificates gave terms a commit, and the
  timeout never doubled. Counting only a commit of the term's own proposal gave 12 terms in 6 minutes.

A faulty leader can still take up to ten round trips for each commit, about three times the healthy time.
