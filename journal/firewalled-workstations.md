# Workstations that reach only their own validator

## Problem

A trial as a new user put an agent behind a hospital firewall and restarted it between check-in and upload. It never
earned again. Once the agent's tests ran behind such a firewall, ten cases ended in their 2-minute timeout, for four
causes:

1. "You were not credited" needed f+1 validators.
2. A validator that had refused was never asked again within that call. So an agent that started before its enrollment
   waited for ever too.
3. The agent started a round only after the previous record was complete.
4. Only other validators told a workstation of a new key or address, and failed probes were not logged.

The simulator missed it because its workstations accept one validator's refusal and never ask about a round that they
have left. In the benchmark every workstation reached every validator, and the promise check ignored unknown outcomes.

## A final "not credited" from one validator

| Option | Cost | Verdict |
|---|---|---|
| Believe the own validator | None | A faulty one could make the workstation's record contradict the log |
| Leave the record `unknown` | None | The update history then refuses a repeat that no round has summed |
| A digest of the credited set in `round_result` | About 300 bytes | Changes the log, and version 1 rounds lack it |
| Read the round's entries | About 1 MB at 2,400 workstations, on the local network, after a failure only | Chosen |

The last one needs no new operation. The left siblings of an inclusion proof are the log's frontier before that entry,
so the proofs of `round_open` and `round_result` authenticate everything between them. A workstation that is not in the
genesis file knows its name only from a validator, so it looks for its signature, among its own hospital's entries.

The proof exists only once the round has ended. The first request for it keeps its limit of 3 s, so that a false refusal
costs no more than before. If no other validator is usable, the own one is asked again without a limit.

## Changes of the own validator

| Option | Verdict |
|---|---|
| Require `bootstrap_peer` after each change | An edit on every workstation |
| Accept any key at the own address | Whoever takes the address gets masked updates and countersignatures |
| Ask that server for the opening only, and use it once the certified list names its key | Chosen |

A replaced validator adds the epoch proofs to its refusal, which names its successor at another address. An address that
changed while the agent was stopped cannot be discovered, so the log names `validator_address`. That record was first an
error, and the scripts' check of the logs showed that an ordinary restart of all validators causes it. It is a warning.

## Figures

- On the simulated clock, a submission resumed at most 5.7 s after the own validator returned (360 runs), because a search
  waits for probes that the firewall drops.
- 800 generated schedules at 4 and 7 validators proved 512 missing credits, and none failed.
- In `scenarios/firewalled.json`, all 96 submissions without a receipt were settled in agreement with the log.
