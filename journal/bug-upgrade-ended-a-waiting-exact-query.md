# The upgrade ended an exact query that a hospital had left for a moment

**Found by** a model's trial of queries across the upgrade, before protocol 6 was released. A query of protocol 5 ended for good when one hospital ran `study leave`, although it may return for 7 days.

## Cause

Protocol 5 gave only queries with noise a `JoinDue`, and protocol 6 reads its absence as a timeout.

## Fix

The upgrade starts the timeout of each exact query that has not ended. The earliest deadline then need not be that of the lowest ID, so `findJoinDeadline` compares all.

## Test

`round.TestExactQueryOfProtocol5WaitsForAHospitalThatHasLeft`
