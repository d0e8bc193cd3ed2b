# A standby doubled the time of its member's download

**Found by** a model's trial of rounds with spread arrivals: the next model took 23.7 s on 3 Mbit/s, and 12.4 s without standbys.

**Cause.** A member's gateway and its standby had no connection, so both downloaded each aggregate over the hospital's link.

| Design | Verdict |
|---|---|
| The standby downloads after a delay | The link still carries two copies, and the second one meets the next round |
| Each gateway fetches half of the pieces | Needs no timeout, but a validator computes its model, so its standby would need a second mechanism |
| **The standby follows the hospital's gateway, like that of a validator** | Chosen |

**Fix** (`light/local_source.go`). The standby dials its member's gateway, which passes on each verified piece while it still downloads the others. If that gateway fails,
the standby asks validators for the remaining pieces only. A gateway that returns takes the model from a standby that states that it holds it. The digest decides, so neither trusts the other.

| The other gateway | Costs a standby | Costs a member's gateway |
|---|---|---|
| Is dead | At most 3 s | Nothing |
| Is silent, or denies | 3 s, and 2 s for each GB | The same, once in 10 minutes |
| Sends wrong data | That data's time on the local network | The same, once in 10 minutes |
| Only promises the model, or is slower than the link | With a client, 3 s and the model's time on the link. Idle, a minute and ten times that | 3 s, once in 10 minutes |

**Result.** In one run of 21 hospitals with standbys, the members on 3 Mbit/s served the model 12.6 to 13.0 s after the three results, with their downlinks 91 to 94% busy.
The standbys had it after 13.8 to 14.7 s, the last beside a validator that withheld data.

At 100 million parameters on 55 machines, the last standby was still 14 to 35 s behind the last member. A trace at a third of that size showed up to 183 answers for 130 pieces:
the downloader checked one answer of a source at a time, dropped the next one from the local network, and asked again after a second. A source may now have six checks. In one run each, validators' standbys then took 2.0 to 2.3 s instead of 8.5 to 12.2.
A test of that change also showed that a gateway turned to the whole model if the validators were still storing the aggregate. It now believes them for 10 s, and asks twice a second.

**Cost.** One connection inside the hospital. The gateway keeps a finished aggregate for 5 s, and encodes each piece again for the standby.

**Tests.** `light.TestHospitalDownloadsEachModelOnce`, `light.TestLyingStandbyCostsItsMemberOneTimeoutOnce`, `light.TestBusyStandbyGetsEachPieceOnce`,
`light.TestStandbyFollowsTheAggregateThatValidatorsAreStillStoring`.
