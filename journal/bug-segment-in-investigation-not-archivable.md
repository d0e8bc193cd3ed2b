# A segment that ended during an investigation could not be archived

- **Found by:** a model's trial of the audit commands.
- **Symptom:** `statement` of a later period asked for the archived segment.
- **Cause:** The cache stored no state while an investigation was open.
- **Fix:** It stores open investigations too.
- **Test:** `TestStateIsCachedDuringAnInvestigation`.
