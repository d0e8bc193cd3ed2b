# One response made a client allocate 3 GB

- **Found by** a model's review of the decoders, and shown with a mock validator.
- **Symptom.** An agent or `audit sync` grew to 3 GB on a response of 32 MiB that held arrays of nulls.
- **Cause.** Responses had a limit on bytes but none on CBOR items, and each null became a struct. The commands also accepted a
  body of 1 GiB after any response.
- **Fix.** A response has at most 65,536 items, and only one for a file has a body. The governance overview may have 3 Mi items,
  because a hospital can enroll 195,000 names. A member asks all validators for it at once, so it starts with the small limit and
  doubles it only when f+1 responses exceed it. The other decoders were read: they have an item limit, a small size limit, or
  follow a check of a certified digest.
- **Tests.** `apiclient.TestOversizedResponseIsRefusedBeforeItIsDecoded`, `protocol.TestLargestHonestResponsesAreWithinTheLimits`
  and `operator.TestMemberDecodesALargeOverviewOnlyIfAnHonestValidatorSendsIt`.
- **Cost.** A member whose overview exceeds 65,536 items repeats the request once for each doubling.
