# Repeated uploads used up a gateway's batches

- **Found by** a model's review of the uploads that follow an outage, and shown in virtual time.
- **Symptom.** Of 19 workstations that uploaded again 100 ms apart, the 13th was refused for the gateway's limit.
- **Cause.** After the deadline the gateway seals each ready update at once, because it expects no further one.
- **Fix.** While more updates may arrive than slots are left, a batch waits for half of the rest of the grace period.
- **Cost.** Such a batch is up to half a grace period later.
- **Test.** `deadline.TestRepeatedUploadsOfALargeHospitalFitItsBatchLimit`.
