# A share key outlived its lifetime during a pause

**Found by** a model's trial of privacy.

**Symptom.** Five lifetimes into a pause, each validator still had the key that opens the recorded share ciphertexts of the earlier rounds.

**Cause.** A routine rotation waited for a round with check-ins, so that an idle ledger would produce no block.

**Fix.** An idle validator rotates by its own clock if a round with check-ins can have used the key. It first waits for `check_in_timeout`,
because the rotation ends an idle round. An unused key stays, so the ledger is idle again after one rotation.

**Test.** `TestIdleLedgerReplacesOnlyAUsedShareKey`.

**Cost.** Up to one aborted empty round for each validator in a pause, and again if it restarts.
