# Workstations that started together never finished their first download

**Found by** a model's trial of the limits: none of 12 agents was credited in 16 rounds, and they downloaded 8 GB for 1.8.

**Cause.** The download ended with its round and could not resume, and the gateway shared its link equally among all of them. So did that of a trainer's archive, of an evaluated model,
and of a model from another hospital. An archive and an evaluated model also evicted each other from the client's one slot.

**Fix** (`workstation/download.go`). A client keeps the ranges of an interrupted download for its next call. A model with large kept tensors comes in ranges of about 2 s, and continues at the same offset of the next round's model.
The result has the right kept tensors, so one request for the averaged ones completes it, and the digest decides. The 12 agents are now credited after 1,899 MB.

| Not chosen | Objection |
|---|---|
| Let the call outlast its round | A goroutine that no caller owns, and a light gateway drops the old model |
| Queue whole downloads at the gateway | No help if one copy takes longer than a round |

**Cost.** The gateway copies each range, where whole downloads share one copy.

**Limit.** An agent keeps no model on its disk, so its own restart repeats that download over the local network.
Once another hospital has sent it wrong data, it resumes only at the gateway that sent the first range.

**Tests.** `agent.TestAgentsThatStartTogetherFinishTheirFirstDownload`, `workstation.TestDownloadOutlastsItsRound`.
