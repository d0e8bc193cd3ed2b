import json
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import safetensors.numpy

import fedledger
from fedledger._format import NUMPY_DTYPES, StoredTensor, parse_file
from fedledger._model import convert_trained_tensors, copy_to_arrays
from file_task import create_task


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
@pytest.mark.parametrize("dtype", ["BF16", "F16"])
@pytest.mark.parametrize("sign_bit", [0, 0x8000])
def test_steps_below_the_spacing_survive_on_average(float_type: type, dtype: str, sign_bit: int) -> None:
    bits = np.arange(0x7F80 if dtype == "BF16" else 0x7C00, dtype=np.uint16) | np.uint16(sign_bit)
    model = {name: StoredTensor(dtype, bits if dtype == "BF16" else bits.view(np.float16)) for name in ("x", "tied")}
    values = copy_to_arrays(model)["x"].astype(np.float64)
    for fraction in (0, 1 / 64, 0.5, 0.75):
        trained: fedledger.Array = (values[:-1] + fraction * np.diff(values)).astype(float_type)
        converted = convert_trained_tensors([trained, trained], model)
        np.testing.assert_array_equal(converted["x"].array, converted["tied"].array)
        steps = converted["x"].array.view(np.uint16) - bits[:-1]
        assert steps.max() <= 1
        assert abs(steps.mean() - fraction) <= 7 * np.sqrt(fraction * (1 - fraction) / steps.size)


def test_scalar_is_rounded_anew_whatever_the_global_seed() -> None:
    model = {"x": StoredTensor("BF16", np.zeros((), np.uint16))}
    results = set()
    for _ in range(64):
        np.random.seed(0)
        results.add(copy_to_arrays(convert_trained_tensors([np.float32(1 + 2**-8)], model))["x"].item())
    assert results == {1, 1 + 2**-7}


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


def test_file_without_an_order_is_read_in_natural_order(tmp_path: Path) -> None:
    names = ["layer01", "layer1", "layer2", "layer10", "output"]
    safetensors.numpy.save_file({name: np.ones(1) for name in names}, tmp_path / "model")
    assert list(fedledger.load_arrays(tmp_path / "model")) == names


def test_bfloat16_scalar_is_converted_in_both_directions() -> None:
    model = {"scale": StoredTensor("BF16", np.array(0x4020, np.uint16))}
    assert copy_to_arrays(model)["scale"].tolist() == 2.5
    assert convert_trained_tensors({"scale": np.float32(2.5)}, model)["scale"].array.tolist() == 0x4020


def test_saved_model_has_every_tied_tensor_for_strict_loaders(tmp_path: Path) -> None:
    weight = np.arange(3, dtype=np.float32)
    fedledger.save_model({"a": weight, "b": weight}, tmp_path / "model")
    assert sorted(safetensors.safe_open(tmp_path / "model", "numpy").keys()) == ["a", "b"]


def test_tied_values_are_written_once(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("fedledger._model._MAX_ELEMENT_COUNT", 29_999)
    weight = np.zeros(10_000, np.float32)
    fedledger.save_model({"a": weight, "b": weight, "c": weight}, tmp_path / "model")
    task = create_task(tmp_path / "model", tmp_path / "trained")
    task.send([array.astype(np.float64) + 1 for array in task.get_arrays().values()], sample_count=1)
    for name, value in (("model", 0), ("trained", 1)):
        assert (tmp_path / name).stat().st_size < 2 * weight.nbytes
        arrays = fedledger.load_arrays(tmp_path / name)
        assert list(arrays) == ["a", "b", "c"]
        np.testing.assert_array_equal(arrays["c"], weight + value, strict=True)
