# Hung disks and a slow remote upload were blamed on an uninvolved hospital

**Found by** a model's trials ([bug-monitoring-misled-operators.md](bug-monitoring-misled-operators.md), [trial-of-deadlines.md](trial-of-deadlines.md)).

| Fault | Cause | Fix | Test in `statistics` |
|---|---|---|---|
| Hung disks counted as a hospital's slow uploads | They send heartbeats but acknowledge no shard, so no payload is pending, and nobody else can see the cause | A heartbeat states that no sync has ended for 1 s. Such a validator counts as silent for the step `quorum` | `TestHungDisksAreNamedInsteadOfTheUploadingHospital` |
| A slow upload at another hospital's gateway named only that gateway | A heartbeat said only "busy" | After the deadline it names the hospital that it serves. The wait states that as the gateway's own claim, since nobody can check it | `TestHoldNamesTheHospitalOfASlowRemoteUpload` |

No decision of the protocol reads either field. A liar can name only itself as stalled. No real disk was hung: the test delays the acknowledgements, and `validator.TestDiskIsStalledOnlyWhileAWriteHangs` covers the detection.

**Cost.** Two bytes in each heartbeat, and a mutex around each synced write.

**Open.** A real delay within 5 s after an outage stays unreported. Without that margin, healthy hospitals were blamed for their retry timers, and a validator cannot tell the two apart.
`TestDelayJustAfterAnOutageIsReported` expects that failure.
