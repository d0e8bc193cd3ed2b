# 600 hospitals and 24,000 workstations

## On one machine

Both attempts had a model of 10,000 parameters, on 32 cores that other runs shared.

| Validators | Result |
|---|---|
| 7 | The processes were ready after 3.5 minutes, and the check-in took 234 s. The run was stopped at 62 GB |
| 60 | Some members were not ready after 3 minutes. Connections ended for 10 s of silence and were dialed again: one validator logged 2,677 connections of 599 peers |

Alone, each part is cheap. A member starts in 0.3 core-seconds, and then holds 240 connections, 61 MB and 0.8% of a core. A simulated workstation's check-in
took 16 core-ms, of which a fifth was TLS, and a twentieth was copying the list of all gateways. That copy is gone.

## Question

Do `six-hundred` and `six-hundred-faulty` complete with every credit once each validator has its own machine, and what binds them and `ten-times`?
And what do the failures of 19 validators cost on 60 machines, whose links and cores one machine cannot stand for?
