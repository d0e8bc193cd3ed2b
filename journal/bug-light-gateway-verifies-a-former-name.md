# A light gateway verified a receipt against a key's former name

- **Found by** a model's test of a key that takes over a name. Only that test has shown it.
- **Symptom.** A key asked for a round's receipt, took over another name, and asked again within a minute. It got no answer for as long as it kept asking.
- **Cause.** The retained lookup kept the verification function of its first read, with the former name. So honest answers counted as false.
- **Fix.** Each read replaces that function.
- **Cost.** None.
- **Test.** `light.TestEnrolledKeyThatTakesOverANameGetsItsEarlierReceipt`.
