# A download that outlasted `retained_rounds` never finished

**Found by** a model's reading of the code. With 2 retained rounds and a model and optimizer state that took 6, neither a member's gateway nor a validator served a model in 16 rounds. Each received 8 MB for a model of 0.8.

**Cause.** There were three:

- The sources deleted the model, its state and the later aggregates during the download, which then started again with the latest model.
- A validator deleted the earlier model that it had just received, because the ledger no longer retained it.
- The steps from that model to the current one were only in memory, so a restart made the stored pieces useless.

| Design | Verdict |
|---|---|
| The gateway fetches each aggregate first, and the model with the rest of its link | It holds up to 64 unpacked aggregates, and the model must still be kept |
| A lease that each request renews | A faulty peer keeps any model for good |
| **A lease that ends once the later aggregates are larger than the averaged tensors and the state** | Chosen. A link that carries each round's aggregate has finished by then, so no clock is needed |

**Fix** (`core/artifact/leases.go`, `history_file.go`). A request for a model or a state leases both, and the later aggregates. A peer has two such models of a study, and a lease lasts 5 rounds more than that rule, and 64 at most.
A validator also keeps the inputs of its own pending steps. A process that has missed a model stores its steps.

In virtual time, the gateway now serves in the same round and after the same bytes with 2 retained rounds as with 16. Killed after 6 rounds, it serves 2 rounds later than without the kill.

**Cost.** Faulty peers can make a validator keep each model for as many rounds as a lease lasts. By the formula that is about 20 with FedAdam and 6 bits, beside the default of 16.
All leases end when they would take more than half of the disk's free space beyond 1 GiB. A round in which each gateway takes only the latest aggregate leases and writes nothing.

**Limit.** Leases do not survive their validator's restart. A gateway that is down for more rounds than an opening has steps starts with the latest model.

**Tests.** `light.TestDownloadThatOutlastsTheRetainedRoundsFinishes`, `light.TestDownloadOfAnEarlierModelResumesAfterARestart`, `light.TestPeerCannotKeepAModelForGoodOrFillTheDisk`.
