# The cost of a million schedules

**Problem.** A million schedules of protocol 2 were to fit 20 core-hours, or 0.072 core-seconds each. The cheapest kind, at 4
validators, took 0.126 in the last sweep on separate machines.

All figures below are CPU times on a 32-core AMD EPYC virtual machine at load average 140 to 340. Variants ran side by side.

The profile is flat: CBOR takes 17%, allocation 18%, the curve operations of shares and masks 11%, and norm proofs 10%.
Garbage collection takes 1%, and the simulator's checks of messages and logs 6%.

| Change, each by itself | Gain | Kept |
|---|---|---|
| One thread a process, instead of 8 threads with one heap | 23%, one run | Yes; the last sweep already did this |
| A plain comparison in the event heap, and no scan for quota payloads where there are none | 3%, three runs | Yes |
| `GOGC` 100, 200, 400 or 2,000 instead of 800 | A loss of 29%, 8%, 8% and 1%, one run | No |
| A resident heap on huge pages | 1%, three runs | No |
| Profile-guided optimization | 0 to 4%, within the spread of three runs | No |
| A cache of verified norm proofs | At most 3% by the profile; not built | No |

So no optimization gives the factor of 2 to 3. A schedule of one round without a change of validators costs 0.066 instead of
0.14, and has the same number of faults and all checks. It covers no pruning, no epoch and no investigation's verdict.
`tools/sweep.sh` draws 900,000 of those and 100,000 of the other kinds. One shard of 150 projects 24.6 core-hours, which
**misses the 20**. Fewer or shorter faults would meet the number, but test less.

The costs in that shard, `tools/sweep.sh 149 150`:

| Flags | Validators | Schedules | Core-seconds each |
|---|---|---|---|
| `--short` | 4; 60 | 900,000; 60 | 0.066; 43 |
| None | 4; 5; 7 | 45,000; 10,000; 5,000 | 0.14; 0.18; 0.37 |
| None | 10; 22; 60 | 1,800; 120; 20 | 0.84; 6.1; 113 |
| `--standbys` | 4; 7 | 15,000; 1,000 | 0.23; 0.42 |
| `--links` | 4 | 10,000 | 0.17 |
| `--stalls` | 4; 7 | 6,000; 1,000 | 0.17; 0.49 |
| `--investigations` | 4; 7 | 3,000; 500 | 0.74; 2.1 |
| `--investigations --standbys --links` | 4 | 500 | 0.97 |
| `--growth` | 4 | 1,000 | 1.4 |
