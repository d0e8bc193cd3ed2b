# Requests for participation reports filled a validator's uplink

- **Found by** a model's trial of the fixes for members, before a release.
- **Symptom.** 16 faulty members sent 600 small requests a second each, and got a large report for each.
- **Cause.** Reports were neither paced nor charged by their size.
- **Fix.** Peers get equal shares of 1 Mbit/s, and a request beyond a share is ignored.
- **Test.** `TestFloodOfParticipationRequestsGetsFewBytes`.
- **Cost.** By calculation, a validator of 2,400 workstations needs minutes to fetch a whole day's figures.
