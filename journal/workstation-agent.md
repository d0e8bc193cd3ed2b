# The workstation agent and its trainers

## Problem

A data scientist has a training script and will not rewrite it. Masking must stay in Go, a failed trainer must cost one round
at most, and the hand-over must take under 0.3 s and five times the model's memory at 5 million parameters.

## Decisions by analysis

| Question | Chosen | Rejected |
|---|---|---|
| Socket protocol | HTTP/1.1: both standard libraries have it, and a request is safe to retry | Own frames on one connection: a crash is seen at once, but then the restarted trainer cannot finish the round |
| Sample count, needed at check-in but returned by Flower's `fit` | The last reported one; the first round trains before it checks in | Only a setting, which goes stale unnoticed; refusing a changed count, which loses a round whenever the data grows |
| When to kill a trainer | At the round's certified result | At the roster's deadline, which is one validator's word and moves in an outage |
| Checking in for a busy socket trainer | If it fetched the previous task | Only if it is waiting: an overrun would cost two rounds. Always: an absent trainer would be a dropout in every round |
| safetensors in Python | 35 lines on NumPy views, tested against the library | The library, whose NumPy loader needs a BF16 type and which reads metadata only from a path |
| Flower's two client APIs | One message with the keys of both | Reading a private attribute of `ClientApp` |

## Memory

Three buffers are live: the model, the trained file and the masked update. I expected `GOGC=10` to keep the peak near
3.3 times the model. It did not, because the collector starts after the allocation that crosses its goal, and that
allocation is a whole model. Peak resident memory over the model's size, F32, from `make measure-training`:

| Option | 5 million | 25 million | 100 million |
|---|---|---|---|
| `GOGC=10` | 5.18 | 4.25 | not run |
| **Default `GOGC`, one collection before each of the two allocations** | 4.33 | 3.28 | 3.07 |

Agent CPU at 5 million was 0.19 to 0.23 s before and 0.13 to 0.25 s after, on an overloaded machine.

## CPU time

The target was 130 core-ms for a round at 5 million parameters, and it is missed. Each figure is the mean of 14 rounds of
`python/tools/measure_training.py`, in three alternating runs on an idle machine with 32 cores. That roster has 3 neighbors;
masks for 59 cost about 40 more.

| Version | Core-ms | From sending to the receipt, ms |
|---|---|---|
| b92a03e | 271, 261, 251 | 280, 267, 265 |
| Before the [vector kernels](model-encoding.md#vector-kernels) | 224, 238, 237 | 341, 348, 350 |
| **With them** | 184, 195, 177 | 318, 343, 325 |
| Also 4 MiB send buffers on the trainer's socket, for fewer wake-ups | 188, 196, 180 | 338, 342, 324 |

On a contended host, with 6 rounds a run, b92a03e took 305, 218 and 333, and the version with the kernels 188, 205 and 220.
Why the receipt takes longer than with b92a03e is not known. At 100 million parameters, b92a03e took 3.6 and 4.0 core-seconds
in two of three runs. The new version did not finish round 2 within the 45 s allowed for a run, so it has no figure.

These options had one run each, at the same time on an overloaded machine, where the version with the kernels took 195:

| Option | Core-ms | Peak, from 93 MB | Decision |
|---|---|---|---|
| Keep the trained file and the update between rounds, with one collection (4f36d87 is a cleaned version) | 152 | 129 | Reverted: it takes 8 bytes a parameter from the trainer, which runs for minutes, to save 40 ms |
| `GOMAXPROCS=4` | 181 | 91 | Within the spread of the runs above, and large models would encode more slowly |
| No yield in `parallel.ForEach` | 189 | 94 | Within that spread |
| Read ahead 256 KiB under TLS | 194 | 110 | No gain |

What remains has no dominant part. In a profile of 222 ms, encoding takes about 45, socket calls 27, collection and
allocation about 25, the model's SHA-256 14, and TLS 12.

## What the tests found

- A command that crashed within milliseconds cancelled its own check-in, so the others waited for the check-in deadline or
  not, by chance. The check-in now always completes.
- A restart within one process failed on the directory's lock in 1 of 6 runs. A child between fork and exec shares the
  descriptor, so closing it does not unlock. The agent now unlocks explicitly.
- Two tests had wrong input. The "NaN" file held zeros, because the fixture's encoder refuses NaN; it now writes the bits.
  The Python refusal test started one trainer of four, so no roster was sealed; it now starts all.
- The soak of 500 rounds found heap growth in the validators: 7 to 16 MB between its second and last quarter, in Pebble's
  `Fragmenter`. Each round's pruning deleted the range from height 0, and overlapping range deletions fragment
  quadratically in a memtable. With disjoint ranges the same run goes from 5.1 to 5.5 MB.
- The soak first read `HeapAlloc`. Without cgo that includes Pebble's memtables, which grow to their configured size
  (24 MB of a 28 MB rise in 60 rounds). It now sums the heap profile without them, with the same limits and workload,
  and still fails on the overlapping deletions.

## Tests for each class of training failure

| Failure | Tests |
|---|---|
| Wrapped sum | `model.TestEncodedLimits`, `TestFullRoster` |
| Silent clipping; NaN or a zero count | `model.TestEncodeUpdateNamesCause`, `agent.TestFaultyCommandCostsOneRound` |
| Invalid range | `model.TestValidateNamesCause`, `TestInferNamesCause` |
| Different settings at a site | `agent.TestFaultyCommandCostsOneRound` (shape), `TestRecordsOfAnotherLedgerAreRefused`; a site has no protocol setting of its own |
| Death after many rounds | `go test ./internal/agent -run Soak -soak-rounds 500`; 80 rounds by default |
| Integer counters and scalars; tensor order | `test_socket_trainers_average_a_model`, `test_layout_and_byte_order_are_converted` |
| bfloat16 | `test_steps_below_the_spacing_survive_on_average`, `test_torch_tensors_survive_a_task` |
| Hidden message limit | `test_pytorch_network_learns_to_detect_lesions` (20 MB); `make measure-training` (400 MB) |
| Link cut during training | `agent.TestValidatorOutagesDuringTraining`, `test_trainer_survives_a_restart_of_the_agent` |
| Slow sites dropped silently | `agent.TestOverrunningTrainerCostsOneRound`, `TestFaultyCommandCostsOneRound` |
| Retry taken as a conflict | `agent.TestRetriesGetTheSameTaskAndReceipt`, `workstation.TestConcurrentSubmissionsShareAReceipt` |

## Test environments

The torch wheel for Linux brings its CUDA libraries: the examples' environment is 5.9 GB and took 73 s to install, with
little time for downloads. `make test` therefore has its own of 184 MB (18 s), and the PyTorch and Flower tests run with the examples.
