# Lazy, sparse and conjugate tensors failed each round

**Found by** a model's trial of the Python package with real agents.

**Symptom.** `get_state_dict(network)` raised for a network with `LazyLinear` or a sparse buffer. `send` and `save_model` raised for a sparse tensor or a conjugate view.

**Cause.** The package assumed that each tensor has a storage that holds its values.

**Fix.** Such tensors are materialized before they are stored, and share no storage when ties are matched. A sparse buffer is loaded in its own layout; the first fix covered only COO, which a second trial showed.

**Test.** `test_lazy_network_loads_the_model`, `test_sparse_and_conjugate_buffers_survive_a_task` and `test_conjugate_view_is_not_tied_to_its_source` failed before.
