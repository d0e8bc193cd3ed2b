# `send_patient_steps` failed on complex parameters

**Found by** a model's trial of the trainers.

**How it showed.** It raised `linalg.vector_norm: dtype should be complex`, although complex tensors are averaged.

**Cause.** The norm and the sum assumed real values. The zeros for a complex buffer also lacked the dimension of the two components, which the agent expects.

**Fix.** A complex gradient is clipped and summed as its two components.

**Test.** `test_complex_parameter_is_clipped_as_its_two_components`.
