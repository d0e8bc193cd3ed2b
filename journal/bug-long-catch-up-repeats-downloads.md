# A long catch-up repeated the model's download

**Found by** a model's reading of the code. A gateway that catches up [held its workstations' downloads](model-downloads.md#a-gateway-that-is-catching-up) for 30 s.
Each workstation then downloaded the model, or its aggregate, from another hospital, over the link that the gateway needed.

| Option | Verdict |
|---|---|
| Hold without a limit | A gateway that never catches up keeps its hospital out of every round |
| Renew the hold at each verified block or piece | So does one whose link is too slow to follow the ledger, which makes progress for ever |
| **Hold for 30 s, plus the time that the held downloads would take on the link** | Chosen. A refusal could not have served them sooner, so waiting at most doubles their time |

Time without any connected validator does not count: no chunk arrives then, so a workstation leaves after its silence timeout without a refusal.

An emptied gateway still refuses the keys that were enrolled after the genesis file until it has a snapshot, or anybody could read models. Those workstations [now dial again](bug-wiped-gateway-rejects-later-keys.md).

**Changed test.** `light.TestGatewayThatCannotCatchUpStopsHoldingDownloads` expected a refusal after 31 s of the partition in which the test below expects none after 40 s. Its gateway now gets heartbeats and nothing else, with the same 31 s.

**Tests.** `light.TestGatewayThatCatchesUpLateServesItsOwnDownloads`, `light.TestDownloadIsHeldForAsLongAsItWouldTakeElsewhere`.
