# A CSR tensor with a stored zero did not load

- **Found by:** A model's trial of the [fix for sparse tensors](bug-tensors-without-plain-storage.md).
- **Symptom:** A graph with one edge of weight 0 failed each round in `load_state_dict`. A trained CSR tensor failed from round 2, with an error that named no cause.
- **Cause:** The pattern came from the model's nonzero values, but PyTorch copies into a compressed tensor only the same number of values.
- **Fix:** If the numbers differ, the values take the network's pattern. Values outside it are refused with the tensor's name and the alternatives:
  the noise fills a trained tensor's zeros, and dropping such values would also hide a network whose pattern is not the model's.
- **Cost:** A temporary dense tensor of 8 bytes per element in that case.
- **Test:** `test_compressed_buffer_loads_stored_zeros_and_refuses_further_values` failed before, in all four layouts.
