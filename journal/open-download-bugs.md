# Downloads that still repeat bytes or do not finish

A download that the link can carry faster than new data appears must finish, resume, and fetch nothing that the process holds.
These cases broke that rule. A model found the third in a trial, and the others by reading the code. All are fixed.

| Bug | Measured | A fix needs | Test |
|---|---|---|---|
| [Fixed](bug-restart-repeated-a-download.md): an agent kept its download only in memory | Restarted at 3/4 of 4.2 MB, it received 8.1 MB | A file for each study, with a bound on the workstation's disk | `agent.TestRestartedAgentResumesItsDownload` |
| [Fixed](bug-download-outlasts-the-retention.md): validators deleted a model and its optimizer state after `retained_rounds`, also during a download | With 2 retained rounds and a download of 6, a gateway served no model in 16 rounds, and received 7.6 MB for a model of 0.8. With 16 it catches up | Retention while a peer downloads, bounded against faulty peers | `light.TestDownloadThatOutlastsTheRetainedRoundsFinishes` |
| [Fixed](bug-blocks-and-snapshot-at-once.md): a wiped validator fetched blocks and a snapshot at once | 11.7 MB of blocks and 4.3 MB of a snapshot of 11.6 | A choice between them that a peer who trickles blocks cannot stall | `catchup.TestWipedValidatorFetchesEitherBlocksOrASnapshot` |
| [Fixed](bug-wiped-gateway-rejects-later-keys.md): a wiped gateway knows only the keys of the genesis file | It refuses a later key as not enrolled, and holds the download of an earlier one | Holding unknown keys, with a bound on strangers | `workstation.TestWipedGatewayHoldsTheDownloadOfAKeyEnrolledAfterGenesis` |

## Does a snapshot's transfer resume?

In a trial, a wiped validator on 5 Mbit/s received 4 MB from each of three peers and stored no part of the snapshot. A trace showed the third bug: 12.0 MB were the payloads of blocks,
which have priority. One peer sent one answer of 4.4 MB beside them, which took 30 s. A kill loses only the answer in transit:

| Four processes, 60 studies, 11 MB of state, 5 Mbit/s | Parts on disk at the kill | Received in all |
|---|---|---|
| No kill | | 19 MB |
| Killed after 8 MB, peers have the blocks | 0 | 19 MB |
| Killed after 8 MB, peers have dropped the blocks | 23 | 16 MB |

## A snapshot near the limit

One run in virtual time had a snapshot of 1,380 MB: 60 studies, each padded by 23 MB through a field that only this build had. A wiped validator got it on 100 Mbit/s, without blocks,
during rounds of 4.3 s, and was restarted halfway. It was ready after 120 s and 1,426 MB. The four validators took 9.7 GB together.

The run does not cover a large first part, which holds the workstations and the open proposals. That part changes in each round and travels in one answer, so a restart repeats it.
If one answer would exceed 64 MiB, the peer sends the whole snapshot instead.
