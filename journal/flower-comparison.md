# Comparing with Flower's SecAgg+

## Problem

A speed claim needs an existing system on the same workload and machine, with both sums checked. `make compare-flower`
does that; `COMPARE_FLAGS` sets the size.

## Making it fair

| Question | Choice |
|---|---|
| What runs | flwr's own `SecAggPlusWorkflow`, `secaggplus_mod` and `FedAvg` |
| Transport | Pipes to a pool with one client process for each core. Flower's deployment and simulation runtimes were not tried; they would add gRPC or Ray. fedledger pays for TLS, disks and consensus |
| Workload | The benchmark's integer updates, regenerated in NumPy. Flower's dropouts are those that the ledger recorded; they share keys and never upload |
| Neighbors | As many as fedledger's graph gives, rounded down to even, and a threshold just over a third |
| Quantization | A step of 1 over ±1024, so Flower's sum can be compared for equality too |
| Time | Neither includes a model download or the idle wait for dropouts |

## Result

10 hospitals of 20 workstations, 500,000 parameters, 11 dropouts, 54 neighbors. One run on a 32-core AMD EPYC that other
jobs overloaded (load average 370 to 550), so wall times are inflated and CPU is the better comparison.

| System | Round | CPU in all | CPU of the busiest server | Sum |
|---|---|---|---|---|
| fedledger, 10 validators | 0.78 s | 10.1 s | 0.68 s | exact |
| Flower 1.42.0 SecAgg+, one trusted server | 178 s | 239 s | 106 s | exact |

Flower's server runs on one thread, so its 106 s would bound its round on an idle machine too. That figure includes
pickling the messages, which was not measured separately. With 4 hospitals of 6 workstations and 1,000 parameters, the
rounds took 0.16 s and 2.7 s, and 1.1 s and 6.7 s of CPU.

On the idle machine, 37744c8 took 0.64 s and 9.4 core-seconds, and Flower 107 s and 251. The first attempt failed the tool's own check:
it expected 11-bit values, and the norm budget allows fewer at this size. It now reads `value_bits` from the report.
