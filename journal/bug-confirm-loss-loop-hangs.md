# The documented loop of loss confirmations could hang

- **Found by:** a model's reading of `docs/operations.md`.
- **Symptom:** `confirm-loss` failed at a validator that had kept its data or had rejoined, so `until confirm-loss` never ended there.
- **Cause:** The command treated "nothing to wait for" as an error.
- **Fix:** It then says that nothing was confirmed, and succeeds. It sends no confirmation, so none can outlast its occasion. A validator without a ledger still refuses.
- **Test:** `TestEveryKindOfProcessReportsLostRoundsAndResumes`.
