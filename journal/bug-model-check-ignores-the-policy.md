# `model check` accepted updates that the privacy policy refuses

Found by a model's trial of the clients.

**Symptom.** The command exited with 0 for a clipped update or a missing metric under `cohort`, and for a trained model under `privacy_unit=patient`. Agents refuse all three.

**Cause.** The cohort's two checks were private to the client, and the command knew no privacy unit.

**Fix.** The client and the command call the same checks of `membership.Settings`. Under `privacy_unit=patient` the command fails and says why. It cannot check a sum of steps.
A second trial found that `--set` refused `epsilon` and `rounds`, which it now converts like the other commands.

**Test.** `cli.TestModelCheckAppliesThePrivacyPolicy`, which failed before.
