# The reproductions of earlier faults on protocol 5

Models' trials of 275925f and 1aee754 left 99 scripts, which are not in the repository. Each shows one fault or checks one operating case, most on real processes.
All ran on aeef1ccb, nine at a time, each in its own network and process namespace, at a load average of 110 to 280. Two ran in a second mode too.

**All 101 runs pass.** No fault still reproduces, none has ceased to apply, and no script was skipped. The cases of clocks, resolvers and mounts use a build
overlay or a private namespace.

| Scripts | Fixed or passing | Cases |
|---|---|---|
| `1aee754/averaging` | 3 of 3 | 01 noise changes a table of counts; 02 first round is clipped; 03 rounding destroys small variances |
| `1aee754/outside` | 8 of 8 | 01 malformed segment panics the auditor; 02 toolchain has published vulnerabilities; 03 restart leaks processes; 04 workers enter run trainer on python 3.14; 05 future cosignature stays recent; 06 receipt accepts noncanonical base64; 07 clock step counts as a restart; 08 one long round raises rounds aborting |
| `1aee754/reports` | 12 of 12 | 01 tied tensors count toward the size limit; 02 complex weights are never trained; 03 warm up is clipped; 04 agent replaces a mounted exchange directory; 05 shared storage is taken for a tie; 06 run trainer discards sigusr1; 07 proxy login is misparsed; 09 share key never rotates unnoticed; 10 network share refuses chmod or directory sync; 12 sharded checkpoint is not recognized; 13 statement has no byte order mark; 14 model download fan out |
| `275925f/audit` | 8 of 8 | 01 member enroll is partial; 02 removed bootstrap peer; 03 verify ignores entries file; 04 thousands separator misread; 05 rollback across epoch has no verdict; 06 member enroll hangs; 08 member ignores validator address; 09 altered outcome is valid |
| `275925f/clients` | 13 of 13 | 01 unknown sample count livelock; 02 round without check in deadlock; 03 bit flip in trust file reports fork; 05 hang after send is never interrupted; 06 chdir disconnects socket trainer; 07 export to stdout is corrupt; 08 small bf16 steps are lost; 09 record stays unknown after key replacement; 10 interrupted first run breaks trainer; 11 damaged archive reports absent; 12 unmasked output outlives its round; 13 list in configuration stops numpy clients; 14 refusal reason leaks metadata |
| `275925f/core` | 2 of 2 | 01 implicit block not stored; 02 survivor stays in higher term |
| `275925f/gateways` | 8 of 8 | 01 member workstations stranded; 02 light gateway cannot bootstrap; 04 doctor fails healthy standby; 05 batch limit below documented; 06 light gateway reports false losses; 07 own downloads paced after replace key; 08 light deadline ignores pause; 09 false rollback through gateway |
| `275925f/history` | 2 of 2 | 02 task deadline ignores an unmeasured link; 03 gateway with a hung disk stays ready |
| `275925f/leads` | 9 of 9 | 01 restored quorum forks beside survivor; 02 incremental keeps abandoned history; 03 replaced key keeps access; 04 enroll restores revoked key; 05 lower sample quota ends all credit; 08 scrub exhausts descriptors; 09 credited round reported late; 10 old command replaces new output; 11 first of two models is deleted |
| `275925f/operator` | 10 of 10 | 01 recorded round stall; 02 moved survivor fork; 03 restored certificate stall; 04 older backup agents hang; 05 gateway stays in lost round; 06 missing models reported intact; 07 backups before epoch wait; 08 root commands lock out service; 09 restored member cannot revoke; 10 killed incremental leftovers |
| `275925f/periods` | 4 of 4 | 01 partition before deadline; 02 task withheld from punctual trainer; 03 two layers silent colleagues; 04 pause is undone |
| `275925f/privacy` | 4 of 4 | 02 removed validator keeps shares; 03 share key outlives lifetime when idle; 04 read error ruins identity key; 05 directory sync error panics |
| `275925f/review` | 2 of 2 | 01 one workstation crashes the validators; 02 one response costs a client 3 gb |
| `275925f/rounds` | 6 of 6 | 01 proposed model is deleted; 02 reproposed model breaks rollback; 03 zero setting selects default; 04 aborted rounds ignore round period; 05 member cannot export with long retention; 07 coverage identifies missing metric |
| `operations` | 10 of 10 | bit flip fills disk; clock step; descriptor limit; dns; dns with changed record; evening shutdown; killed backup; root owned files; upgrade; upgrade from 275925f |

## Changed scripts

| Script | Change | Reason |
|---|---|---|
| `1aee754/reports` 14 | Sets `norm_limit=64` | Its set-up needs that setting now |
| `1aee754/outside` 01 | Finds the source of the compression library with `go list` | Its `go mod download` failed in a namespace without a network |
| `275925f/gateways` 05 | Waits up to 10 s for the same 75 records | It counted them at the moment at which a validator logged the result. On 50cc0d14 it found 74, although the ledger had credited all, and all 75 existed when the agents had stopped |

A second model read the last change and found it as strict. The changed script still fails on 275925f, with 63 of 75.
Two earlier passes, on 754a0629 and 50cc0d14, had no failure other than those of `outside` 01 and `gateways` 05.

## Limits

- `reports` 14 is not deterministic. It passed three times.
- `outside` 04 ran on Python 3.11 with `forkserver`, the default of 3.14.
- `rounds` 07 reads single rounds. Averaging many rounds is a separate [known issue](../docs/known-issues.md).
- Faults that were reported without a script are not covered.
