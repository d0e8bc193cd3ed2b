# A second failure can cost remote uploads their credit

Found by [a model's trial](trial-of-deadlines.md) in the simulator. The bound H allows for one copy of the uploads of a hospital without a gateway.
Both tests give that hospital 24 uploads that need 85 s on its link, and fail the validator that takes them.

| That validator | Lost | Cause | State |
|---|---|---|---|
| Stops sending at the deadline, and still receives | 12 | The first uploads went on beside their repetitions, and halved the link | Fixed: a workstation cancels an incomplete remote upload when it replaces it because of silence. `simulation.TestUploadsToAFailedRemoteGatewayDoNotShareTheLinkWithTheirRepetitions` |
| Crashes 70 s after the deadline | 16 | All uploads start again | Open. `simulation.TestRemoteUploadsAreRepeatedAfterALateSecondFailure` |

The simulator's workstations all select one gateway. Real ones spread over three, so a failure repeats a third of the uploads.

Two fixes of the open case were considered and not built. Adding the uploads' time for each validator that fails while busy gives f liars f times that time.
Sealing the complete uploads at intervals saves nothing when they share the link and end together, and adds batches to every downlink.
