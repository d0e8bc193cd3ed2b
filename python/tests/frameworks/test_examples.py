"""Trains the examples on a running consortium, from a copy outside the checkout."""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import safetensors.numpy

from local_consortium import WORKSTATION_COUNT

REPOSITORY = Path(__file__).parents[3]
# Runs the trainer and keeps its files, so that the test can average the same updates in the clear.
CAPTURE_SCRIPT = """"$@" && cp "$FEDLEDGER_OUTPUT" "trained-$FEDLEDGER_ROUND-$FEDLEDGER_PARTITION_INDEX" &&
cp "$FEDLEDGER_INPUT" "global-$FEDLEDGER_ROUND-$FEDLEDGER_PARTITION_INDEX"
"""


@pytest.fixture(autouse=True)
def enter_temporary_directory(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("PATH", str(Path(sys.executable).parent), prepend=os.pathsep)


def train_example(name: str, round_count: int, command: list[str]) -> Any:
    """Return the output of the example's evaluate.py, after a check of each round."""
    shutil.copytree(REPOSITORY / "examples" / name, ".", dirs_exist_ok=True)
    subprocess.run(["python", "create_model.py", "model"], check=True)
    output_path = f"global-{round_count + 1}-0"
    flags = ["--model", "model", "--rounds", str(round_count), "--output", output_path, "--directory", "consortium"]
    subprocess.run(["fedledger", "demo", *flags, "--", "sh", "-c", CAPTURE_SCRIPT, "sh", *command], check=True)
    manifest = json.loads(subprocess.check_output(["fedledger", "model", "inspect", "--json", "model"]))
    for round_number in range(1, round_count + 1):
        check_round(round_number, manifest["tensors"])
    evaluation = json.loads(subprocess.check_output(["python", "evaluate.py", output_path]))
    print(evaluation)
    return evaluation


def compute_statistic_units(model: Any) -> dict[str, Any]:
    """Return, for each BatchNorm statistic, the difference that counts as much as the norm limit does in a weight."""
    units = {}
    for name in model:
        if name.endswith("running_var"):
            variances = model[name].astype(np.float64)
            units[name] = np.maximum(variances + variances.mean(), 1e-5)
            units[name.replace("running_var", "running_mean")] = np.sqrt(units[name])
    statistics_limit, statistics_share = 0.25, 0.5
    factor = np.sqrt(sum(unit.size for unit in units.values())) * statistics_limit / statistics_share
    return {name: factor * unit for name, unit in units.items()}


def compute_noise_variances(previous: Any, trained: Any, units: dict[str, Any], factors: dict[str, float]) -> Any:
    """Return the variance of one workstation's noise in each tensor, given the tensors' units and clipping factors."""
    steps = {name: (trained[name].astype(np.float64) - previous[name]) * factors[name] / units[name] for name in units}
    squares = {name: np.square(step).sum() for name, step in steps.items()}
    weight_names = [name for name in units if "running_" not in name and squares[name] > 0]
    weight_square = sum(squares[name] for name in weight_names)
    noise_ratio, gain = 0.5, 1.25**2
    remainder = 1 - gain * (sum(squares.values()) - weight_square)
    weight_gain = min(gain, remainder / weight_square)
    even_share = (remainder - weight_gain * weight_square) / sum(previous[name].size for name in weight_names)
    variances = {}
    for name, unit in units.items():
        if "running_" in name:
            variance_name = name.replace("running_mean", "running_var")
            scales = np.maximum(previous[variance_name], trained[variance_name]).astype(np.float64) + 1e-5
            shares = (np.square(scales) if name == variance_name else scales) / np.square(unit)
            shares = gain * (shares * squares[name] / shares.sum() + np.square(steps[name])) / 2
        else:
            share = weight_gain * squares[name] / previous[name].size + even_share * (name in weight_names)
            shares = np.full(previous[name].shape, share)
        variances[name] = shares * np.square(noise_ratio * unit)
    return variances


def check_round(round_number: int, specs: list[Any]) -> None:
    """Require that the next model is the mean of the clipped updates, with noise of the documented norm."""
    paths = [f"trained-{round_number}-{index}" for index in range(WORKSTATION_COUNT)]
    counts = [int(safetensors.safe_open(path, "numpy").metadata()["fedledger.sample_count"]) for path in paths]
    assert len(set(counts)) == WORKSTATION_COUNT, "the split must be uneven"
    updates = [safetensors.numpy.load_file(path) for path in paths]
    previous, following = (safetensors.numpy.load_file(f"global-{round_number + step}-0") for step in (0, 1))
    names = [spec["name"] for spec in specs if spec["rule"] == "averaged" and "running_" not in spec["name"]]
    for spec in specs:
        if spec["rule"] == "kept":
            np.testing.assert_array_equal(following[spec["name"]], previous[spec["name"]], strict=True)

    def compute_step(arrays: Any) -> Any:
        return np.concatenate([(arrays[name].astype(np.float64) - previous[name]).ravel() for name in names])

    records = [
        json.loads(Path(f"consortium/workstations/{index}/rounds/{round_number:09}.json").read_text())
        for index in range(WORKSTATION_COUNT)
    ]
    limit = records[0]["result"]["norm_limit"]
    steps = np.array([compute_step(update) for update in updates])
    norms = np.linalg.norm(steps, axis=1)
    factors = np.array([record["clipping"]["factor"] for record in records])
    units = compute_statistic_units(previous)
    differences = {name: np.array([update[name] for update in updates], np.float64) - previous[name] for name in units}
    squares = sum((np.square(differences[name] / units[name]).sum(axis=1) for name in units), np.zeros(len(updates)))
    expected_factors = np.minimum(1, np.sqrt(1 - np.minimum(squares, 0.25)) * limit / norms)
    # An update that its noise takes beyond the budget is scaled down with that noise, most in a small model.
    scalings = factors / expected_factors
    assert scalings.max() < 1 + 1e-6
    assert scalings.min() > 0.5
    expected = np.average(steps * factors[:, None], axis=0, weights=counts)
    statistics_factors = scalings * np.sqrt(0.25 / np.maximum(squares, 0.25))
    variances: dict[str, Any] = dict.fromkeys([*names, *units], 0.0)
    for index, update in enumerate(updates):
        tensor_factors = dict.fromkeys(names, expected_factors[index])
        tensor_factors |= dict.fromkeys(units, statistics_factors[index] / scalings[index])
        tensor_units = dict.fromkeys(names, limit) | units
        for name, variance in compute_noise_variances(previous, update, tensor_units, tensor_factors).items():
            variances[name] += variance * (scalings[index] * counts[index] / sum(counts)) ** 2
    # Rounding to integers and to the dtype exceeds the noise in a tensor that has hardly changed.
    for name in variances:
        variances[name] += WORKSTATION_COUNT * np.square(1.12 * units.get(name, limit) / 2**26) / 6
        variances[name] += np.square(np.spacing(following[name]).astype(np.float64)) / 12
    deviations = np.sqrt(np.concatenate([variances[name].ravel() for name in names]))
    noise = (compute_step(following) - expected) / deviations
    assert abs(np.linalg.norm(noise) - np.sqrt(noise.size)) < 4 + 0.001 * np.sqrt(noise.size)
    assert abs(noise @ expected) / np.linalg.norm(expected) < 7, "the step has the wrong length"
    for name in units:
        mean = previous[name] + np.average(differences[name] * statistics_factors[:, None], axis=0, weights=counts)
        if name.endswith("running_var"):
            mean = np.maximum(mean, previous[name] / 4)
        np.testing.assert_array_less(np.abs(following[name] - mean), 7 * np.sqrt(variances[name]), err_msg=name)
    print(f"round {round_number}, samples {counts}: limit {limit}, norms {norms.round(2)}, scalings {scalings}")


def test_flower_client_matches_central_training() -> None:
    evaluation = train_example("breast_cancer", 5, ["fedledger-flower", "client:app"])
    assert evaluation["accuracy"] >= evaluation["central_accuracy"] - 0.02


def test_pytorch_network_learns_to_detect_lesions() -> None:
    evaluation = train_example("scans", 4, ["python", "train.py"])
    assert 4_500_000 < evaluation["parameter_count"] < 5_500_000
    assert evaluation["accuracy"] > 0.9


@pytest.mark.parametrize("source", ["wheel", "git"])
def test_installed_package_runs_an_example(source: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    requirement = f"git+{REPOSITORY.as_uri()}#subdirectory=python"
    if source == "wheel":
        subprocess.run(["pip", "wheel", "--quiet", "--no-deps", REPOSITORY / "python"], check=True)
        requirement = str(next(tmp_path.glob("fedledger-*.whl")))
    # The large dependencies come from this environment, and the package from the new installation.
    subprocess.run(["pip", "install", "--quiet", "--no-deps", "--target", "installed", requirement], check=True)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "installed"))
    location = subprocess.check_output(["python", "-c", "import fedledger; print(fedledger.__file__)"], text=True)
    assert Path(location.strip()).is_relative_to(tmp_path)
    assert (tmp_path / "installed/fedledger/py.typed").exists()
    train_example("breast_cancer", 1, ["installed/bin/fedledger-flower", "client:app"])
