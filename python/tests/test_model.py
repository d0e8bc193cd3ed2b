import json
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import safetensors.numpy

import fedledger
from fedledger._format import NUMPY_DTYPES, StoredTensor, parse_file
from fedledger._model import convert_trained_tensors, copy_to_arrays


def create_arrays() -> dict[str, fedledger.Array]:
    return {
        f"{name}{shape}": np.arange(1, np.prod(shape) + 1).astype(name).reshape(shape)
        for name in NUMPY_DTYPES.values()
        for shape in [(), (1,), (0,), (3, 0), (2, 3)]
    }


def assert_same_arrays(actual: dict[str, Any], expected: dict[str, Any]) -> None:
    assert actual.keys() == expected.keys()
    for name, array in expected.items():
        np.testing.assert_array_equal(actual[name], array, strict=True, err_msg=name)
        assert actual[name].shape == array.shape


def test_files_are_exchanged_with_the_safetensors_library(tmp_path: Path) -> None:
    arrays = create_arrays()
    fedledger.save_model(arrays, tmp_path / "ours")
    assert_same_arrays(safetensors.numpy.load_file(tmp_path / "ours"), arrays)
    safetensors.numpy.save_file(arrays, tmp_path / "theirs")
    assert_same_arrays(fedledger.load_arrays(tmp_path / "theirs"), arrays)


def test_layout_and_byte_order_are_converted(tmp_path: Path) -> None:
    matrix = np.arange(12.0).reshape(3, 4)
    arrays = {"fortran": np.asfortranarray(matrix), "strided": matrix[::-1, ::2], "big": matrix.astype(">f8")}
    fedledger.save_model(arrays, tmp_path / "model")
    assert_same_arrays(safetensors.numpy.load_file(tmp_path / "model"), arrays | {"big": matrix})


def test_order_and_ties_are_recorded(tmp_path: Path) -> None:
    shared = np.ones((2, 2), np.float16)
    arrays = {"z": shared, "equal": shared.copy(), "a": np.ones(1), "head": shared, "transposed": shared.T}
    fedledger.save_model(arrays, tmp_path / "model")
    assert list(fedledger.load_arrays(tmp_path / "model")) == list(arrays)
    metadata = safetensors.safe_open(tmp_path / "model", "numpy").metadata()
    assert json.loads(metadata["fedledger.tied"]) == {"head": "z"}


@pytest.mark.parametrize("float_type", [np.float32, np.float64])
def test_bfloat16_is_rounded_once_at_every_midpoint(float_type: type) -> None:
    bits = np.arange(0x7F80, dtype=np.uint16)
    model = {"x": StoredTensor("BF16", bits)}
    values = copy_to_arrays(model)["x"].astype(np.float64)
    midpoints: fedledger.Array = ((values[:-1] + values[1:]) / 2).astype(float_type)
    lower = bits[:-1]
    for trained, expected in [
        (values.astype(float_type), bits),
        (np.nextafter(midpoints, 0), lower),
        (midpoints, lower + lower % 2),
        (np.nextafter(midpoints, np.inf), lower + 1),
        (-np.nextafter(midpoints, np.inf), (lower + 1) | 0x8000),
    ]:
        np.testing.assert_array_equal(convert_trained_tensors([trained], model)["x"].array, expected)


def test_bfloat16_keeps_non_finite_values_for_the_agent_to_refuse() -> None:
    model = {"x": StoredTensor("BF16", np.zeros(4, np.uint16))}
    converted = convert_trained_tensors([np.array([np.nan, -np.nan, -np.inf, 1e300])], model)
    np.testing.assert_array_equal(copy_to_arrays(converted)["x"], [np.nan, np.nan, -np.inf, np.inf])


def test_invalid_input_names_the_cause(tmp_path: Path) -> None:
    content = safetensors.numpy.save({"x": np.ones(2)})
    with pytest.raises(ValueError, match="truncated file: tensor 'x'"):
        parse_file(content[:-1])
    with pytest.raises(ValueError, match="safetensors header"):
        parse_file(b"\x80\x04 a pickled model")
    with pytest.raises(ValueError, match=r"len\(tensors\) is 0, expected the model's 1"):
        convert_trained_tensors([], parse_file(content))
    with pytest.raises(TypeError, match="tensor 'x' has dtype object"):
        fedledger.save_model({"x": None}, tmp_path / "model")


def test_header_may_start_with_whitespace() -> None:
    header = b' \n{"x": {"dtype": "U8", "shape": [1], "data_offsets": [0, 1]}}'
    content = len(header).to_bytes(8, "little") + header + b"\x07"
    assert_same_arrays(copy_to_arrays(parse_file(content)), safetensors.numpy.load(content))
