"""Trains the examples on a running consortium, from a copy outside the checkout."""

import json
import math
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


def compute_noise_variances(difference: Any, trained: Any) -> Any:
    """Return the variance of one workstation's noise on each difference before clipping (docs/models.md)."""
    noise_ratio, tile_length = 0.5, 512
    channel_length = trained.size // next((length for length in trained.shape if length > 1), 1)
    indexes = np.arange(trained.size)
    groups = np.cumsum((indexes % channel_length == 0) | (indexes % tile_length == 0)) - 1
    difference, trained = difference.ravel(), trained.ravel()
    squares = np.square(difference) + np.square(trained) * (difference @ difference) / (trained @ trained)
    variances = noise_ratio**2 * (np.bincount(groups, squares) / np.bincount(groups))[groups]
    if trained.min() < 0 or not difference.any():
        return variances
    # The variance of a standard normal value that is clamped to the bound.
    bounds = 0.75 * trained / np.sqrt(variances)
    tails = np.array([math.erfc(bound / math.sqrt(2)) for bound in bounds])
    return variances * (1 - tails - bounds * np.sqrt(2 / np.pi) * np.exp(-(bounds**2) / 2) + tails * bounds**2)


def compute_first_limit(values: Any, tensor_count: int) -> Any:
    """Return a tensor's limit in round 1, which follows from its values alone."""
    norm = np.linalg.norm(values.astype(np.float64)) * np.sqrt(min(1, 4096 / values.size))
    return 2 * np.sqrt(tensor_count) * np.exp2(np.ceil(np.log2(norm or 1)))


def compute_first_factors(previous: Any, trained: Any, names: list[str]) -> Any:
    """Return the clipping factor of each tensor in round 1."""
    limits = [compute_first_limit(previous[name], len(names)) for name in names]
    norms = np.array([np.linalg.norm(trained[name].astype(np.float64) - previous[name]) for name in names]) / limits
    low, high = 0.0, 1.0
    for _ in range(60):
        middle = (low + high) / 2
        low, high = (middle, high) if np.linalg.norm(np.minimum(norms, middle)) <= 1 else (low, middle)
    return low / np.maximum(norms, low)


def check_round(round_number: int, specs: list[Any]) -> None:
    """Require that the next model is the mean of the clipped updates, with the documented noise."""
    paths = [f"trained-{round_number}-{index}" for index in range(WORKSTATION_COUNT)]
    counts = [int(safetensors.safe_open(path, "numpy").metadata()["fedledger.sample_count"]) for path in paths]
    assert len(set(counts)) == WORKSTATION_COUNT, "the split must be uneven"
    previous, following = (safetensors.numpy.load_file(f"global-{round_number + step}-0") for step in (0, 1))
    names = [spec["name"] for spec in specs if spec["rule"] == "averaged"]
    for spec in specs:
        if spec["rule"] == "kept":
            np.testing.assert_array_equal(following[spec["name"]], previous[spec["name"]], strict=True)

    steps: dict[str, Any] = dict.fromkeys(names, 0.0)
    variances: dict[str, Any] = dict.fromkeys(names, 0.0)
    for index, path in enumerate(paths):
        update = safetensors.numpy.load_file(path)
        record = json.loads(Path(f"consortium/workstations/{index}/rounds/{round_number:09}.json").read_text())
        factors = np.array([record["clipping"].get("tensor_factors", {}).get(name, 1) for name in names])
        if round_number == 1:
            # An update that its noise takes beyond the budget is scaled down with that noise, most in a small model.
            scalings = factors / compute_first_factors(previous, update, names)
            assert 0.5 < scalings[0] < 1 + 1e-6
            np.testing.assert_allclose(scalings, scalings[0], rtol=1e-6)
        print(f"round {round_number}, {counts[index]} samples: smallest clipping factor {factors.min():.2g}")
        for name, factor in zip(names, factors * counts[index] / sum(counts), strict=True):
            trained = update[name].astype(np.float64)
            steps[name] += factor * (trained - previous[name]).ravel()
            variances[name] += factor**2 * compute_noise_variances(trained - previous[name], trained)

    errors = {}
    for name in names:
        values = previous[name].astype(np.float64).ravel()
        expected = values + steps[name]
        if name.endswith("running_var"):
            expected = np.maximum(expected, values / 4)
        # Rounding to integers and to the dtype exceeds the noise in a tensor that has hardly changed.
        if round_number == 1:
            limit = compute_first_limit(values, len(names))
            variances[name] += WORKSTATION_COUNT * np.square(1.23 * limit / 2**26) / 6
        variances[name] += np.square(np.spacing(following[name]).astype(np.float64)).ravel() / 12
        errors[name] = (following[name].ravel() - expected) / np.sqrt(variances[name])
        np.testing.assert_array_less(np.abs(errors[name]), 7, err_msg=name)
    # The floor on variances cuts off one side of their noise.
    names = [name for name in names if not name.endswith("running_var")]
    noise, step = (np.concatenate([arrays[name] for name in names]) for arrays in (errors, steps))
    assert abs(np.linalg.norm(noise) - np.sqrt(noise.size)) < 4 + 0.001 * np.sqrt(noise.size)
    assert abs(noise @ step) / np.linalg.norm(step) < 7, "the step has the wrong length"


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
