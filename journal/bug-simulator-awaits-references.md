# The simulator waited for the ordering of a check-in reference

- **Found by** a sweep with new seeds: `--seed 7000001 --validators 60` at 14e0571.
- **Symptom.** "Round 1 has waited 20s since validator 11 sent a payload of kind 78", although the roster was sealed.
- **Cause.** The checker, not the product. A large check-in certificate is broadcast as a reference and ordered whole, and the checker waited for the reference's own digest.
  That failed any round that outlasted the bound on ordering after such a broadcast.
- **Fix.** A reference counts as ordered with the certificate that has its signature. The bound is unchanged.
- **Test.** `simulation.TestAbbreviatedCertificateIsOrderedWithinTheBound`.
