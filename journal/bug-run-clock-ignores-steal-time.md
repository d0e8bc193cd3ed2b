# The run clock ignored a hypervisor's steal time

- **Found by** a model's reading of the [overload control](overload-feedback.md), which listed CPU quotas and steal time as untried.
- **Symptom.** With a `/proc/stat` that shows 95% of the busy time as stolen, the slowdown was 1, so every timeout would keep the wall clock.
- **Cause.** The clock follows the threads' waits in the run queues. A thread whose virtual CPU is stolen counts as running on it.
- **Fix.** Each sample adds the process's part of the machine's steal time to its waits, in proportion to its CPU time. An idle process therefore keeps the wall clock.
- **Test.** `validator.TestStealTimeSlowsTheRunClock`, on files that imitate `/proc/stat`. No machine with heavy steal time was available.
- **Cost.** One read of `/proc/stat` every 500 ms.

## A wrong guess: CPU quotas were already seen

We first built a reader of `cpu.stat` for cgroup v1 and v2, with the groups' ancestors. In a real group (v1, Linux 7.3) it changed nothing, because the kernel counts a throttled thread as waiting.
The waits exceeded the group's throttled time in every sample, so the reader was deleted. These are samples of about 1 s, with 2 threads that compute and sleep in turn:

| Quota | Running | Waiting | Throttled | Slowdown without the reader | With it |
|---|---|---|---|---|---|
| None | 1.10 s | 0.21 s | 0 | 0.5, which counts as 1 | 0.5 |
| 0.2 CPUs | 0.20 s | 1.6 to 2.2 s | 1.3 to 1.6 s | 3.5 to 5.9 | 3.5 to 5.9 |
| 0.05 CPUs | 0.05 s | 2.6 to 3.1 s | 1.0 to 1.8 s | 25 to 27 | 25 to 27 |

On real processes at e9f50bfd, 16 validators and the runner with 960 workstations shared a quota of 0.5 CPUs, with timeouts of 2 and 3 s. The group was throttled in 1,358 of 1,386 periods.
Both rounds were published and passed the runner's checks. They took 80 and 70 s, with 2 and 0 changes of leader. That is one run.
