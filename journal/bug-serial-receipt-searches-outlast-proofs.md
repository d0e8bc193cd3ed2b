# A member's workstations never learned the outcome of a lost round

- **Found by** a model's trial of the [priority of current rounds](bug-proofs-of-absence-fill-a-members-link.md), which caused it. No release had it.
- **Symptom.** A member's gateway with a round trip of 200 ms was down for one round. Two minutes later, 38 of its 40 workstations still had the outcome `unknown`.
- **Cause.** The gateway made one read of an ended round at a time, the oldest first. A proof of absence repeats `GetReceipt` and has 3 s,
  but that request waited 8 s behind the others, and each timeout refilled the queue.
- **Fix.** Up to 16 searches for receipts run at once, the newest first, and a page precedes them. None starts while check-ins are in transit.
  With the trial's script, all 40 outcomes are known within 10 s.
- **Test.** `light.TestSimultaneousProofsOfAbsenceEndBeforeTheClientsTimeout`.
- **Cost.** Besides one page, up to 16 proofs of single entries can be in transit when a round opens.
