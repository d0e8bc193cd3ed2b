"""Converts the parameters that an NVFlare script sends to a complete model."""

from collections.abc import Mapping
from typing import Any

import numpy as np

from fedledger._format import Array
from fedledger._model import convert_trained_tensors, copy_to_arrays
from fedledger._task import Task


def complete_parameters(task: Task, parameters: object, *, is_difference: bool) -> dict[str, Any]:
    """Return the trained model. A tensor that `parameters` omits keeps its global value."""
    if not isinstance(parameters, Mapping) or not parameters:
        raise ValueError(f"FLModel.params is {type(parameters).__name__}, expected a non-empty dictionary of tensors")
    # The script may have changed the received tensors in place, so these are new copies.
    model = task.get_arrays()
    for name in parameters:
        if name not in model:
            raise ValueError(
                f"FLModel.params has {name!r}, expected a tensor of the model, such as {next(iter(model))!r}"
            )
    if is_difference:
        differences = copy_to_arrays(convert_trained_tensors(parameters, {}))
        parameters = {name: _add_difference(name, model[name], difference) for name, difference in differences.items()}
    # An omitted tensor follows a sent one to which it is tied.
    groups = {name: tensor.tied_to or name for name, tensor in task._model.items()}
    sent_by_group = {groups[name]: value for name, value in parameters.items()}
    return {name: parameters.get(name, sent_by_group.get(groups[name], array)) for name, array in model.items()}


def _add_difference(name: str, array: Array, difference: Array) -> Array:
    if difference.shape != array.shape:
        raise ValueError(f"the difference of {name!r} has shape {difference.shape}, expected {array.shape}")
    if array.dtype.kind == "f":
        # Task.send rounds the sum once, so that a step below the spacing of a 16-bit dtype is not lost.
        return np.asarray(np.add(array, difference, dtype=np.float64))
    converted = difference.astype(array.dtype)
    if not np.array_equal(converted, difference):
        raise ValueError(f"the difference of {name!r} has values that its dtype {array.dtype} cannot hold")
    return np.asarray(array + converted)
