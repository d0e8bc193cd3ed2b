# A wiped gateway sent the workstations of later enrollments to other hospitals

**Found by** a model's reading of the code. A gateway that catches up [holds its workstations' downloads](bug-long-catch-up-repeats-downloads.md), but a wiped one knows only the keys of the genesis file.
It rejected each later key in the handshake, and each of those workstations downloaded the model over the link that the gateway needed.

| Design | Verdict |
|---|---|
| Admit a bounded number of unknown keys, and hold their downloads | Strangers would get sessions, and could use up the bound |
| Delay the handshake until the key is known | The server does not know the operation yet, so check-ins would wait too |
| The workstation waits after any rejection by its own gateway | One that is cut off would cost it the round |
| **Refuse the upgrade with status 425, and let the workstation dial again** | Chosen. The gateway holds nothing for a stranger |

**Fix** (`transport/unknown_key.go`). A process gives that status while it is not ready and has received a chunk within the silence timeout, for a minute at most until it is ready again.
Only a download at an own gateway dials again, twice a second. Every other caller treats it as the rejection that it was before.

**Measured** once each on real processes: a wiped validator on 5 Mbit/s with 30 studies, and three workstations of a later enrollment that lack a model of 3 MB.
All were credited after 15 MB and 27 s before, and now after 7 MB and 13 s. That includes the gain of [fetching the state once](bug-blocks-and-snapshot-at-once.md).

**Cost.** During that minute a stranger completes TLS, and has one upgrade request parsed.

**Changed test.** `light.TestWipedGatewayHoldsTheDownloadOfAKeyEnrolledAfterGenesis` opened a session for the unknown key, which no real connection can. The first test below replaces it, and fails without the workstation's change.

**Tests.** `workstation.TestWipedGatewayHoldsTheDownloadOfAKeyEnrolledAfterGenesis`, `transport.TestUnknownKeyIsDeferredOnlyWhileTheServerCatchesUp`.
