# A workstation as the standby

## Problem

A standby halves the round in which validators fall silent, and is the only failover behind a firewall. It needed a second server, four commands and two copied files.

## Registration

| Option | Verdict |
|---|---|
| Any workstation enrolls itself with its own key | A standby can cost its colleagues their credit, so one infected workstation could capture the hospital. The hospital's key must decide |
| The operator names a workstation on the ledger, and its agent starts to listen | No command on the workstation at all. But one key would be a client and a peer, which the transport and the rate limits tell apart by key, and a clinical machine would open a port on a remote order |
| A flag of `workstation run` | It needs an edited unit and a restart, and the enrollment still needs the operator |
| **An invitation, as for `workstation join`** | The operator's command prints the workstation's one command. No file travels, and the ledger's action is the existing one |

The invitation's secret alone enrolls nothing: the request must come from the named workstation's key, and name the operator's address. The standby has a key of its own. The two were first revoked
separately, which left a stolen machine a key. The enrollment now names the workstation's key, and the end of a round revokes a standby whose workstation has lost that key for any reason.
A second action of `hospital revoke` would have missed a new key under the same name, and a key that another hospital reclaims. Colleagues already learned a standby's address from the certified opening.

## Process

The agent runs `fedledger gateway run` as a child whenever `standby/` is set up. In the agent's process, the gateway would share its limit of two threads and its garbage collector,
and a storage failure, which panics, would end a round of training. The trainer's supervisor ends the child when the agent dies.

A gateway reserves and touches the heap for a round of updates at its start, up to 1 GB. The child runs with `GOGC=25`, which turns that off.

## Trial

A model followed the manual on real processes: 4 validators, 13 agents of which 10 were in one hospital, and 5,000,000 parameters. One run.

| State | The standby's peak memory | Its disk | Result |
|---|---|---|---|
| Validator healthy, 4 rounds | 92 MB | 21 MB | |
| Validator paused | 355 MB | 21 MB | All credited in 4 rounds |
| And the standby killed | 352 MB | 21 MB | Restarted after 2 s; all credited |
| And the workstation off | | | Its 9 colleagues were credited at other hospitals |

The first attempt gave the standby a port that was in use. It was enrolled all the same, and the agent logged its failure every 2 s.
`workstation standby` now tests the port before it creates anything, and restarts back off to a minute.

The scenario runner has no agents, so `silent-links-standby` ran with `GOGC=25` in the standbys alone. Its [times](silent-validators.md#results) did not differ beyond the noise, and a standby that served
40 updates of 4 MB peaked at 220 to 255 MB instead of 380.

Not tried: two machines, the systemd unit's sandbox, encrypted keys, and a member's workstation.
