# The auditor panicked on a segment, and accepted what C2SP forbids

- **Found by** a model's comparison with the C2SP specifications and the Go vulnerability database. A second reading of
  tlog-proof, signed-note, tlog-checkpoint, tlog-cosignature and tlog-policy then found the further cases below.
- **Panic.** A tile with valid checksums and a malformed Huffman table crashed compress 1.20.1 (GO-2026-6865). 1.20.2 returns an error.
  `FuzzVerify` never reached the decoder, because the checksums stop random changes. `FuzzReadSegment` recomputes them.
  A `recover` around the decoder was not added, because no known input would test it.
- **Receipts and checkpoints.** Packages `note` and `tlog` accept nonzero padding bits and a carriage return in base64, and skip a key's second
  signature line. The `extra` line was not parsed at all. 12 of 20 forbidden variants passed. None forges an entry, but another
  verifier would refuse the same file. `auditlog.OpenNote` and `DecodeBase64` now serve all parsers.
- **Cosignatures.** Only a lower bound applied to the timestamp, so one dated a year ahead hid a rollback for a year. One that is over
  5 minutes ahead is now not recent, and the verdict names it. It still proves a fork. Once its time has come, it counts for one `--witness-max-age`.
- **Policies.** The library takes type byte 1 or 4 for the same Ed25519 key, so one witness could be listed twice and satisfy `2 of 2` alone.
  Control characters, a threshold `+1` and key names over 255 bytes passed too. Carriage returns stay accepted as line ends, for files from Windows.
- **Tests.** `segment.FuzzReadSegment`, `auditlog.TestProofsThatC2SPForbidsAreRefused`, `audit.TestCosignatureFromTheFutureIsNotRecent`,
  `TestCosignaturesThatC2SPForbidsAreRefused` and `TestPoliciesThatC2SPForbidsAreRefused` failed before.
