"""The safetensors format, without copies of tensor data.

The safetensors library has no BF16 for NumPy and no metadata for a file in memory; see journal/workstation-agent.md.
"""

import json
import re
from collections.abc import Mapping
from typing import Any, NamedTuple, TypeAlias

import numpy as np
import numpy.typing as npt

Array: TypeAlias = npt.NDArray[Any]

ORDER_KEY = "fedledger.order"
TIED_KEY = "fedledger.tied"
SAMPLE_COUNT_KEY = "fedledger.sample_count"

_PREFIX_SIZE = 8

# The name of each safetensors dtype in NumPy and PyTorch.
NUMPY_DTYPES = {
    "BOOL": "bool",
    "C64": "complex64",
    **{f"F{bits}": f"float{bits}" for bits in (16, 32, 64)},
    **{f"I{bits}": f"int{bits}" for bits in (8, 16, 32, 64)},
    **{f"U{bits}": f"uint{bits}" for bits in (8, 16, 32, 64)},
}
TORCH_DTYPES = {
    **NUMPY_DTYPES,
    "BF16": "bfloat16",
    "F8_E4M3": "float8_e4m3fn",
    "F8_E4M3FNUZ": "float8_e4m3fnuz",
    "F8_E5M2": "float8_e5m2",
    "F8_E5M2FNUZ": "float8_e5m2fnuz",
    "F8_E8M0": "float8_e8m0fnu",
}


class StoredTensor(NamedTuple):
    """A tensor whose `array` has the NumPy type that `get_storage_type` gives for `dtype`."""

    dtype: str
    array: Array
    tied_to: str | None = None


def get_storage_type(dtype: str) -> str:
    """Return the NumPy type for a safetensors dtype: an unsigned integer of the same size if NumPy lacks it."""
    if dtype not in TORCH_DTYPES:
        raise ValueError(f"dtype is {dtype!r}, expected one of {', '.join(TORCH_DTYPES)}")
    return NUMPY_DTYPES.get(dtype, "uint16" if dtype == "BF16" else "uint8")


def parse_file(content: bytes) -> dict[str, StoredTensor]:
    """Return read-only views of the tensors in `content`, tied ones included, in the stated or else natural order."""
    data_offset = _PREFIX_SIZE + int.from_bytes(content[:_PREFIX_SIZE], "little")
    if data_offset > len(content) or not content[_PREFIX_SIZE:data_offset].lstrip().startswith(b"{"):
        raise ValueError("the file does not start with a complete safetensors header")
    header = json.loads(content[_PREFIX_SIZE:data_offset])
    metadata = header.pop("__metadata__", None) or {}
    tensors = {}
    for name, entry in header.items():
        start, end = (data_offset + offset for offset in entry["data_offsets"])
        if end > len(content):
            raise ValueError(f"truncated file: tensor {name!r} ends at byte {end} of {len(content)}")
        array = np.frombuffer(memoryview(content)[start:end], get_storage_type(entry["dtype"]))
        tensors[name] = StoredTensor(entry["dtype"], array.reshape(entry["shape"]))
    ties = json.loads(metadata.get(TIED_KEY, "{}"))
    tensors |= {alias: tensors[source]._replace(tied_to=source) for alias, source in ties.items()}
    order = json.loads(metadata[ORDER_KEY]) if ORDER_KEY in metadata else sorted(tensors, key=_get_natural_key)
    return {name: tensors[name] for name in order}


def _get_natural_key(name: str) -> tuple[str, str]:
    """Return a sort key under which "layer2" precedes "layer10", as in the consortium's manifest."""
    return re.sub("[0-9]+", lambda digits: digits[0].zfill(20), name), name


def encode_file(tensors: Mapping[str, StoredTensor], metadata: Mapping[str, str]) -> list[memoryview]:
    """Return the parts of a file, which holds tied values once. They share memory with each row-major tensor."""
    ties = {name: tensor.tied_to for name, tensor in tensors.items() if tensor.tied_to in tensors}
    tensors = {name: tensor for name, tensor in tensors.items() if name not in ties}
    header: dict[str, object] = {"__metadata__": {**metadata, TIED_KEY: json.dumps(ties)} if ties else metadata}
    parts = []
    offset = 0
    # Descending item size aligns every tensor.
    for name, (dtype, array, _) in sorted(tensors.items(), key=lambda item: -item[1].array.itemsize):
        header[name] = {"dtype": dtype, "shape": array.shape, "data_offsets": [offset, offset + array.nbytes]}
        parts.append(array.ravel().view(np.uint8).data)
        offset += array.nbytes
    encoded_header = json.dumps(header).encode()
    encoded_header += b" " * (-len(encoded_header) % _PREFIX_SIZE)
    return [memoryview(len(encoded_header).to_bytes(_PREFIX_SIZE, "little") + encoded_header), *parts]
