# A validator counted as caught up before it had the log

Found by a model's trial of consensus.

## Symptom

Four disks were replaced one at a time on slow links, each after `validator status --wait-rounds 2`. In the end no validator had 45,000 of the receipted entries.

## Cause

The wait ended with readiness, which rightly needs only a snapshot. The status had no field for the gap in the log or for missing models.

## Fix

The status counts missing entries and missing retained models and aggregates, and prints them. `--wait` and `--wait-rounds` need both to be 0.
`--allow-missing-models` is for a model that no validator has any more. Readiness and `/readyz` are unchanged, so a refill costs no credit.

## Tests

`TestStatusCountsWhatARefilledValidatorLacks` and `TestWaitCoversTheLogAndTheModels`.

## Cost

The wait lasts as long as the refill.
