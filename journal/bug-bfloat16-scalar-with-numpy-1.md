# A BF16 scalar failed each round with NumPy 1.26

**Found by** a model's trial of the Python package with real agents.

**Symptom.** `get_arrays` and `send` raised a casting error for a tensor without dimensions.

**Cause.** NumPy 1 promotes such an array to int64 when it is shifted by a Python integer. CI ran only NumPy 2.

**Fix.** The shift is a `uint32`. `make test-flower-versions` runs the conversion tests with NumPy 1.26.4.

**Test.** `test_bfloat16_scalar_is_converted_in_both_directions` failed before with that version.
