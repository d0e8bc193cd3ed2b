# A hospital that had fallen behind never got a large frozen model

**Found by** a model's trial of the limits. After an outage of 6 rounds, a member's link stayed full for 20 rounds, and its workstation lost each.

**Cause.** An opening has four steps. Beyond them a gateway downloaded the whole model with its kept tensors, and discarded the pieces once that model led to no current one.
Pieces were only in memory. A wiped validator fetched the kept tensors again for each retained model.

| Design | Verdict |
|---|---|
| Reuse each piece of the file whose hash is unchanged | Adapters lie between the kept tensors, so most pieces change |
| Fetch the blob of kept tensors under its own hash | A first or proposed model, and each one at a light gateway, has no such blob |
| **The index lists the kept ranges, which have the first pieces to themselves** | Chosen. The receiver needs no manifest, and the model's digest still decides |

**Fix** (`core/artifact`).

- Before it requests a piece, a download takes those that it finds by their hash in any stored model, or among the pieces of unfinished downloads. Those go to the disk after 2 s.
  A light gateway keeps its last model of each study for that. A proposed model with the same kept tensors gains too.
- A process remembers up to 64 steps, so a download that outlasts four rounds still leads to the current model. The pieces in transit count as received when it compares routes.
  Without that, each round canceled them on a link that took longer than a round for one window.
- With a server optimizer, a process that has missed two models in a row gets the state too, and then follows the aggregates. It used to start another whole model in each round.
- An update routes at most 128 untried artifacts, and not each of thousands of retained ones.

**Results.** In the trial, member and validator are credited in the first round after the outage, with at most 1 MB. The runs below start without any model, and are killed during the download.

| Run | Model | Link, round | Downloaded |
|---|---|---|---|
| A member, real processes | 1,000 MB | 100 Mbit/s, 20 s | 1,036 MB with headers |
| A validator with 15 retained models, real processes | 1,000 MB | 100 Mbit/s, 20 s | 1,040 MB. An earlier run at a load of 700 took 1,309 MB, probably because the disk lagged; that was not isolated |
| A validator with 12 retained models, real processes, at a load of 200 | 100 MB | 40 Mbit/s, 5 s | 115 MB |
| The downloader in virtual time | 1,999 MB | 10 Mbit/s, 3 minutes | 2,078 MB in 10 rounds |

**Cost.** A slow download writes its pieces once more, and they take at most the largest artifact for each study that lacks one, and once more, on the disk, for an hour after their last use. A model with kept ranges is hashed at its end, not while it arrives.

**Limit.** Averaged tensors and an optimizer's state had to arrive within `retained_rounds`, until [leases](bug-download-outlasts-the-retention.md).
Kept tensors are reused only if they have the same order and sizes. A model that is stored whole, as the first one may be, must also have the same layout.

**Tests.** `light.TestGatewayGetsAFrozenModelAfterAnOutage`, `light.TestGatewayOnALinkThatCarriesOnlyAggregatesCatchesUp`, `artifact.TestFrozenModelArrivesAcrossRoundsAndARestart`.
