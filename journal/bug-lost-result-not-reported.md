# A lost result went unreported if the receipt survived

- **Found by:** a model's trial of recovery from backups.
- **Symptom:** A published round became a failed one after a restore, and its workstations reported no conflict.
- **Cause:** A client pinned only its receipt's checkpoint, which precedes the result.
- **Fix:** Once a later opening is proven to extend the pin, its checkpoint replaces the pin. A client that stops before
  it has seen a later opening still pins only the receipt.
- **Test:** `TestRestartedClientReportsALostResult`.
