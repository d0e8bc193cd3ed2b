# A proposed model averaged a kept tensor that it tied to a new name

**Found by** a model's trial of model proposals.

**Symptom.** The first model omitted a tied weight and kept `shared.weight`. The same network from `safetensors.torch.save_model` stores `lm_head.weight` instead, and both became averaged.

**Cause.** Only a stored tensor inherited its rule by name.

**Fix.** A stored tensor without a previous rule takes that of its first alias.

**Test.** `model.TestRuleCarriesOverToTheNewSourceOfATensor` failed before.
