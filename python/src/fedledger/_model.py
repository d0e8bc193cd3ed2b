"""Conversions between stored tensors and those of NumPy and PyTorch."""

import json
import os
import sys
from collections.abc import Container, Mapping, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any, TypeAlias

import numpy as np

from fedledger._format import (
    NUMPY_DTYPES,
    ORDER_KEY,
    TIED_KEY,
    TORCH_DTYPES,
    Array,
    StoredTensor,
    encode_file,
    get_storage_type,
    parse_file,
)

if TYPE_CHECKING:
    import torch

Tensors: TypeAlias = Mapping[str, Any] | Sequence[Any]
"""NumPy arrays or PyTorch tensors, by name or in the model's order."""

_FLOAT_DTYPES = ("F16", "BF16", "F32", "F64")
# The significant bits of each 16-bit dtype, and the binary exponent of its smallest positive value.
_HALF_FORMATS = {"F16": (11, -24), "BF16": (8, -133)}
_ROUNDING_CHUNK_LENGTH = 2**16
# With a Python integer, NumPy 1 would promote a scalar to int64.
_BF16_SHIFT = np.uint32(16)
_MAX_ELEMENT_COUNT = 400_000_000
_MAX_DATA_SIZE_BYTES = 2_000_000_000
_DTYPES_BY_NAME = {name: dtype for dtype, name in TORCH_DTYPES.items()}


def save_model(tensors: Tensors, path: str | os.PathLike[str]) -> None:
    """Write a first model with its order and ties. Tensors that share memory are tied; a list is named 0, 1, ..."""
    named = tensors if isinstance(tensors, Mapping) else {str(index): value for index, value in enumerate(tensors)}
    named = {name: _materialize_tensor(name, value) for name, value in named.items()}
    stored = {name: _store_tensor(name, value) for name, value in named.items()}
    sources: dict[object, str] = {}
    ties = {}
    for name, value in named.items():
        dtype, array, _ = stored[name]
        # The array of a tensor on a GPU is a copy, so the tensor's own address and strides count.
        location = (value.device, value.data_ptr(), value.stride()) if _is_torch_tensor(value) else array.ctypes.data
        source = sources.setdefault((location, dtype, array.shape, array.strides), name)
        if source != name and array.size > 0:
            ties[name] = source
    # Strict loaders need every name, so only a model that exceeds the limit with its copies omits them.
    arrays = [tensor.array for tensor in stored.values()]
    element_count = sum(array.size for array in arrays)
    if element_count > _MAX_ELEMENT_COUNT or sum(array.nbytes for array in arrays) > _MAX_DATA_SIZE_BYTES:
        stored = {name: tensor._replace(tied_to=ties.get(name)) for name, tensor in stored.items()}
    with Path(path).open("wb") as file:
        file.writelines(encode_file(stored, {ORDER_KEY: json.dumps(list(stored)), TIED_KEY: json.dumps(ties)}))


def load_arrays(path: str | os.PathLike[str]) -> dict[str, Array]:
    """Read a model file like `Task.get_arrays`."""
    return copy_to_arrays(parse_file(Path(path).read_bytes()))


def load_state_dict(path: str | os.PathLike[str]) -> dict[str, "torch.Tensor"]:
    """Read a model file like `Task.get_state_dict`."""
    return copy_to_state_dict(parse_file(Path(path).read_bytes()))


def copy_to_arrays(model: Mapping[str, StoredTensor]) -> dict[str, Array]:
    return {name: np.require(_widen_tensor(tensor), requirements="W") for name, tensor in model.items()}


def copy_to_state_dict(model: Mapping[str, StoredTensor]) -> dict[str, "torch.Tensor"]:
    import torch

    return {
        name: torch.from_numpy(array.copy()).view(getattr(torch, TORCH_DTYPES[dtype]))
        for name, (dtype, array, _) in model.items()
    }


def convert_trained_tensors(
    tensors: Tensors, model: Mapping[str, StoredTensor], kept_names: Container[str] = ()
) -> dict[str, StoredTensor]:
    """Name `tensors`, mark tied copies, and round floats to the dtypes of `model`. The agent refuses any mismatch."""
    if not isinstance(tensors, Mapping):
        names = [name for name in model if len(tensors) == len(model) or name not in kept_names]
        if len(tensors) != len(names):
            raise ValueError(
                f"len(tensors) is {len(tensors)}, expected the model's {len(model)} or the {len(names)} averaged ones"
            )
        tensors = dict(zip(names, tensors, strict=True))
    stored = {name: _store_tensor(name, value) for name, value in tensors.items()}
    for name, tensor in stored.items():
        source_name = model[name].tied_to if name in model else None
        if source_name is not None and source_name in stored and _are_equal(tensor, stored[source_name]):
            stored[name] = tensor._replace(tied_to=source_name)
    # All tensors use one fresh seed, so that tied tensors stay equal.
    seed = np.random.SeedSequence()
    return {
        name: _convert_dtype(tensor, model[name].dtype, seed) if name in model and not tensor.tied_to else tensor
        for name, tensor in stored.items()
    }


def _are_equal(tensor: StoredTensor, source: StoredTensor) -> bool:
    return tensor.dtype == source.dtype and np.array_equal(tensor.array, source.array)


def _is_torch_tensor(value: object) -> bool:
    return "torch" in sys.modules and isinstance(value, sys.modules["torch"].Tensor)


def require_unsharded(name: str, value: object) -> None:
    """Refuse a tensor of which this rank may hold only a part. Gathering it would hang unless all ranks took part."""
    type_name = type(value).__name__
    if type_name in ("DTensor", "ShardedTensor"):
        raise TypeError(
            f"tensor {name!r} is a {type_name}, expected a whole tensor; pass task.get_state_dict() to "
            "set_model_state_dict and send the result of get_model_state_dict (torch.distributed.checkpoint."
            "state_dict), both with StateDictOptions(full_state_dict=True)"
        )


def _materialize_tensor(name: str, tensor: Any) -> Any:
    """Return `tensor` with all values in its memory. Only a sparse tensor or a conjugate or negative view is copied."""
    if not _is_torch_tensor(tensor):
        return tensor
    require_unsharded(name, tensor)
    if tensor.is_meta or sys.modules["torch"].nn.parameter.is_lazy(tensor):
        raise ValueError(f"tensor {name!r} has no values: it is lazy, offloaded or on the meta device")
    return tensor.detach().to_dense().resolve_conj().resolve_neg()


def _store_tensor(name: str, value: Any) -> StoredTensor:
    is_torch = _is_torch_tensor(value)
    value = _materialize_tensor(name, value).cpu() if is_torch else np.asarray(value)
    type_name = str(value.dtype).removeprefix("torch.") if is_torch else value.dtype.name
    dtype = _DTYPES_BY_NAME.get(type_name, "")
    if dtype not in (TORCH_DTYPES if is_torch else NUMPY_DTYPES):
        advice = "; convert it to complex64" if type_name.startswith("complex") else ""
        raise TypeError(f"tensor {name!r} has dtype {type_name}, which cannot be stored as safetensors{advice}")
    storage_type = get_storage_type(dtype)
    if is_torch:
        return StoredTensor(dtype, value.view(getattr(sys.modules["torch"], storage_type)).numpy())
    return StoredTensor(dtype, value.astype(storage_type, copy=False))  # This also converts the byte order.


def _convert_dtype(tensor: StoredTensor, dtype: str, seed: np.random.SeedSequence) -> StoredTensor:
    if tensor.dtype == "U8" and dtype.startswith("F8_"):
        return StoredTensor(dtype, tensor.array)
    if tensor.dtype == dtype or tensor.dtype not in _FLOAT_DTYPES or dtype not in _FLOAT_DTYPES:
        return tensor
    values = _widen_tensor(tensor)
    # An overflow gives infinity, which the agent refuses with the tensor's name.
    with np.errstate(over="ignore", invalid="ignore"):
        if dtype in _HALF_FORMATS:
            values = _round_randomly(values, dtype, np.random.default_rng(seed))
        if dtype == "BF16":
            bits = values.view(np.uint32)
            bits >>= _BF16_SHIFT
            return StoredTensor(dtype, bits.astype(np.uint16))
        return StoredTensor(dtype, values.astype(NUMPY_DTYPES[dtype]))


def _widen_tensor(tensor: StoredTensor) -> Array:
    if tensor.dtype != "BF16":
        return tensor.array
    bits = tensor.array.astype(np.uint32)
    bits <<= _BF16_SHIFT
    return bits.view(np.float32)


def _round_randomly(values: Array, dtype: str, generator: np.random.Generator) -> Array:
    """Return float32 values that the 16-bit `dtype` holds exactly, and whose expectations are `values`.

    A step is often below half the spacing of such a dtype, so rounding to nearest would lose it in every round.
    """
    precision, min_exponent = _HALF_FORMATS[dtype]
    exact = values.ravel()
    rounded = np.empty(exact.size, np.float32)
    for start in range(0, exact.size, _ROUNDING_CHUNK_LENGTH):
        chunk = exact[start : start + _ROUNDING_CHUNK_LENGTH].astype(np.float64)
        spacing_exponents = np.maximum(np.frexp(chunk)[1] - precision, min_exponent)
        multiples = np.ldexp(np.abs(chunk), -spacing_exponents)
        lower = np.floor(multiples)
        lower += generator.random(chunk.size) < multiples - lower
        rounded[start : start + chunk.size] = np.copysign(np.ldexp(lower, spacing_exponents), chunk)
    return rounded.reshape(values.shape)
