# A second body for one upload ended the gateway

- **Found by** a model's review of the client protocol, and shown on real processes.
- **Symptom.** One workstation sent `BeginUpload` for the current round, `FinishUpload` and `BeginUpload` for a round in which it
  was credited, and a second body. Each gateway that spooled the update exited with `index out of range`.
- **Cause.** The ledger answered `FinishUpload`, so the member stayed in the state `uploading`. The server took the receipt that
  answered the second `BeginUpload` as an acceptance, and read another body into the same upload, beyond the end of its running sum.
- **Fix.** A connection offers an upload only until its body starts, a second `ReadFrom` fails, and a receipt accepts no upload.
- **Tests.** `gateway.TestNoRequestSequenceEndsAGatewayOrChangesTheSum` sends seeded request sequences with mixed rounds on three
  connections to an own validator, a remote one and a light gateway, with and without the spool, and requires the exact sum. It
  failed for all three gateways. `server.TestReceiptDoesNotAcceptAnUpload` covers the server.
