# A renamed workstation called a credited round `late`

- **Found by** a model's trial of clients.
- **Symptom.** After a key was revoked and enrolled under a new name, `GetReceipt` for a round that it had earned gave a final `late`. The log was right.
- **Cause.** Validators searched the round only for the key's current name, and f+1 refusals are final.
- **Fix.** They also search for the revoked names of that key, and answer with a contribution that the key has signed.
  A name that has since [received another key](bug-credit-of-reassigned-name.md) needs a wider search.
- **Test.** `TestCreditOfAFormerNameIsFetchedAgain`.
- **Cost.** One pass over the enrolled workstations for each request about an ended round.
