# `workstation join` reported a revoked workstation as enrolled

- **Found by:** a model's trial of invitations.
- **Symptom:** After a revocation during an invitation, a repeated `join` exited 0, and `invite` counted the name.
- **Cause:** Both answers came from the invitation's own record of who had joined.
- **Fix:** Both ask the ledger.
- **Test:** The script `invitation.sh` in `cmd/fedledger`.
