# A long catch-up repeats the model's download

Open. A model should cross a hospital's link once. A gateway that catches up [holds its workstations' downloads](model-downloads.md#a-gateway-that-is-catching-up) for 30 s,
and an emptied one does not know the keys that were enrolled after the genesis file. Each workstation then downloads the model, or its aggregate, from another hospital.
`light.TestGatewayThatCatchesUpLateServesItsOwnDownloads` is the expected failure. It costs bandwidth and time, and never credit or a wrong model.

| Option, not built | Objection |
|---|---|
| Hold without a limit | A gateway that never catches up keeps its hospital out of every round |
| Renew the hold at each verified block or piece | So does one whose link is too slow to follow the ledger, which makes progress for ever |
| Serve unknown keys | Anybody could read models |
| Let the workstations of a hospital fetch from each other | A new protocol and a listening port on each workstation |
