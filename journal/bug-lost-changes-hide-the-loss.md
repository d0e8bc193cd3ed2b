# Nobody reported a loss that undid validators' keys or addresses

**Found by** a model's trial of backup and restore.

**Symptom.** 2 of 4 validators replaced their keys or moved, and then all returned to earlier backups. All were ready, but no agent reported its lost
receipts or checked in. After the moves, a member's gateway also stayed unready without a report.

**Cause.** A report needs the denials of 3 of 4, and agents and light gateways asked only the keys and addresses of the lost history. An agent also
checked only beside an attempt that lasted 10 s.

**Fix.** Both store up to 4 former addresses of each current key. An agent asks there for the status alone, and a light gateway without a quorum
dials them in turn. An agent that knows of a move or a later epoch also checks after failed attempts.

Retired keys are never asked, because any number of them may be faulty. `submission.IsEpochLost` takes the word of f+1 current keys instead. Each must be
ready in the same earlier epoch, know nothing of its end, and be connected to enough retired validators to complete that epoch's denial threshold.
One current validator that is ready in the latest epoch overrules them. Trust never moves back, and the only effect is a halt.

**Tests.** `TestClientReportsALossThatUndoesMoves`, `TestOnlyCurrentKeysProveALossThatUndoesNewKeys`, `TestGatewayReportsALossThatUndoesTwoMoves`,
`TestGatewayReportsALossThatUndoesANewKey`.

**Cost.** An optional field in an agent's `trust.json` and in a light gateway's stored round. A light gateway without a quorum spends 3 s of every 12 on
former addresses, so it can reach a moved validator that much later. f faulty validators can cause a false report if they also keep an honest one
[misled in an ended epoch](../docs/trust.md#what-remains-assumed) with retired keys, and no ready validator of the current epoch answers.
More than f current validators on disk snapshots of an ended epoch cause a report too, even if others still store the later history. That exceeds the fault limit, and a quorum
of that epoch does run without the verified rounds. If an unready validator could overrule them, one forgotten validator with a lost key would hide a true loss.
`TestSnapshotsOfAnEndedEpochHaltAClientOnlyBeyondTheFaultLimit` shows the boundary.

**Open.** If at most f current keys answer, as after three lost replacements among four, there is still no report. f faulty validators with the retired
keys could give the same answers while the others are unreachable, so a report would let them stop a workstation without any honest validator's word.
`TestClientReportsALossThatUndoesAllKeys` is expected to fail.
