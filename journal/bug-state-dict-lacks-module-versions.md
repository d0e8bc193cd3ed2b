# A state_dict lacked the versions of its modules

- **Found by:** A model's trial of the Python package with torchvision's networks.
- **Symptom:** MNASNet failed each round with "version should be set to 1 or 2 instead of None". A quantization-aware network loaded other `eps` buffers than the model's, without an error.
- **Cause:** `get_state_dict(network)` returned a mapping without `_metadata`, so each module converted its tensors as those of its oldest version.
- **Fix:** The result carries the network's own `_metadata`. A model file has no versions, so the call without `network` cannot supply them.
- **Cost:** None.
- **Test:** `test_modules_load_the_model_as_their_current_version` failed before.
