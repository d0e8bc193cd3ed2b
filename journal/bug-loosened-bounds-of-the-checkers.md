# The checkers' bounds had grown with the product's

**Found by** a model's reading of the history. No review had named the first two changes.

| Loosened check | Now | Test |
|---|---|---|
| `promisecheck` gave each roster and close 9 s more, from c1684917 on | A round without a faulty gateway has the earlier bound again. Only stated link rates add their batches' time to its close | `TestRosterTimeIsBoundedWhileAQuorumIsConnected` and the case "slow close" have their earlier limits. `TestOnlyAFaultyGatewayMayHoldTheCloseForItsWholeBound` is new |
| It skipped the check of memory, descriptors and disk with studies, from 71873711 on | It checks them with the same limits. The disk may also grow by the models and aggregates of the later published rounds | `TestGrowingResourceUseFailsWithStudies` |
| The simulator's close bound omitted the term C | The sum still omits it, which is stricter. Each validator's shares must now also leave within C of a quorum's close. The totals in the manual are computed with C | Every schedule. With a delay of 0.5 s patched into the release, 11 of 20 failed |

## What cannot be restored

**The 9 s beside a faulty gateway.** An honest gateway may need three batch times after the grace period to deliver a punctual update. A liar can send the same heartbeats,
so a product that keeps the credit lets it hold a phase for that long. The earlier bound would fail a correct run.

**Each twin's heartbeats apart.** A validator sees one key. One faulty process could send the same sequence as the two twins, and the earlier check allowed that process its feigned failure.
So no rule of the product can end the twins' phase sooner. For a key without a twin, the two checks are the same.

## What the restored check of memory found

On real processes with 4 validators, 8 workstations and 30 studies, a validator grew from 94 to 237 MiB in 480 rounds, and the check failed. Descriptors and disk passed.
Heap profiles at rounds 100 and 400 showed no leak of the studies: 32 MiB of the 34 MiB gained were the store's write buffers. Those start at 256 KiB and double up to 16 MiB, and the heap's slack triples them.
Memory was flat for the last 100 rounds. Such small rounds take most of the run to fill the buffers. The limit was left as it is, and the manual says what such a run needs.

With 160 workstations, 480 rounds of 30 studies kept every promise in one run. The peaks by fifth were 312, 337, 337, 323 and 413 MB, for a limit of 421. The last one was not traced.
The scenarios with 60 validators were not run again.

## The term C on slow links

One schedule exceeded 200 ms with 377. A leader had sent a proposal of 43 KB to a validator on 1 Mbit/s, which takes 342 ms, and then its record of the close on the same connection. The shares left as soon as that arrived.
The manual promises one sync and one message delay, and computes 0.2 s for 100 Mbit/s and more. So on a slower route, the check now adds the measured time of each record in the links. A delay at the sender or the receiver counts as before.
`TestRecordOfACloseMayFollowAProposalOnASlowLink` has the schedule.
