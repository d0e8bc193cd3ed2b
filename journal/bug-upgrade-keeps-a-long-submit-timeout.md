# An upgraded consortium kept a `submit_timeout` that exceeds its period

**Found by** a model's reading of the manual. The longest round takes 597 s of 600 with the default of 3m. A consortium from before protocol 5 kept 3m56s, which gives 653 s.

**Cause.** Protocol 5 changed the default, and not the stored setting.

**Fix.** The upgrade to protocol 6 replaces exactly that value under the default period, as the one to protocol 5 did with the limit on remote batches.
Uploads end at the period's next multiple anyway, so only a round whose roster is late gets less time.

**What stays.** With another period, a training time or a second study, trainers may have only `submit_timeout`, and lowering it could cost their credit.
The first release's default of 5m cannot be told from a chosen value, so the changelog asks for a vote.

**Test.** `round.TestUpgradeReplacesTheFormerDefaultOfSubmitTimeout` failed before.
