"""Trains the examples on a running consortium, from a copy outside the checkout."""

import itertools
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
    possible_levels = np.zeros((1, sum(spec["rule"] == "averaged" for spec in manifest["tensors"])))
    for round_number in range(1, round_count + 1):
        possible_levels = check_round(round_number, manifest["tensors"], possible_levels)
    evaluation = json.loads(subprocess.check_output(["python", "evaluate.py", output_path]))
    print(evaluation)
    return evaluation


def round_up_norms(norms: Any) -> Any:
    """Return the next power of two of each norm, and 0 for 0."""
    return np.exp2(np.ceil(np.log2(np.maximum(norms, 2.0**-40)))) * (norms > 0)


def compute_limit_factors(tensors: list[Any]) -> Any:
    """Return the ratio of each tensor's limit to its level."""
    sizes = np.array([values.size for values in tensors])
    sizes = np.maximum(sizes, min(2**17, max(2**20, sizes.sum() // 3) // len(sizes)))
    return 2 * np.sqrt(sizes.sum() / sizes)


def compute_limits(tensors: list[Any], levels: Any) -> Any:
    """Return the limit of each tensor. For the level 0, it follows from the tensor's values."""
    norms = [np.linalg.norm(values.astype(np.float64)) * np.sqrt(min(1, 4096 / values.size)) or 1 for values in tensors]
    default_levels = np.minimum(round_up_norms(np.array(norms)), levels.max() or np.inf)
    return compute_limit_factors(tensors) * np.where(levels > 0, levels, default_levels)


def adapt_level(level: float, reports: Any) -> float:
    """Return a tensor's next level, given the reports of a quorum with f = 1."""
    reports = np.sort(reports[reports > 0])
    if len(reports) < 2:
        return level
    target = np.clip(level or 1, *sorted([reports[1], reports[-2]]))
    return float(np.clip(target, level / 2, level * 2) if level else target)


def compute_factors(norms: Any) -> Any:
    """Return the clipping factor of each tensor, given the norm of its differences divided by its limit."""
    low, high = 0.0, 1.0
    for _ in range(60):
        middle = (low + high) / 2
        low, high = (middle, high) if np.linalg.norm(np.minimum(norms, middle)) <= 1 else (low, middle)
    return low / np.maximum(norms, low)


def matches_clipping(factors: Any, relative_norms: Any) -> bool:
    # An update that its rounding takes beyond the budget is scaled down.
    scalings = factors / compute_factors(relative_norms)
    return bool(0.999 < scalings[0] < 1 + 1e-6 and np.allclose(scalings, scalings[0], rtol=1e-6))


def check_round(round_number: int, specs: list[Any], possible_levels: Any) -> Any:
    """Require that the next model is the mean of the clipped updates, with the documented limits.

    The levels depend on which quorum reports first, so possible_levels has one row for each outcome. The result is
    possible_levels of the next round.
    """
    paths = [f"trained-{round_number}-{index}" for index in range(WORKSTATION_COUNT)]
    counts = [int(safetensors.safe_open(path, "numpy").metadata()["fedledger.sample_count"]) for path in paths]
    assert len(set(counts)) == WORKSTATION_COUNT, "the split must be uneven"
    previous, following = (safetensors.numpy.load_file(f"global-{round_number + step}-0") for step in (0, 1))
    names = [spec["name"] for spec in specs if spec["rule"] == "averaged"]
    for spec in specs:
        if spec["rule"] == "kept":
            np.testing.assert_array_equal(following[spec["name"]], previous[spec["name"]], strict=True)

    updates = [safetensors.numpy.load_file(path) for path in paths]
    records = [
        json.loads(Path(f"consortium/workstations/{index}/rounds/{round_number:09}.json").read_text())
        for index in range(WORKSTATION_COUNT)
    ]
    all_factors = np.array(
        [[record["clipping"].get("tensor_factors", {}).get(name, 1) for name in names] for record in records]
    )
    tensors = [previous[name] for name in names]
    norms = np.array(
        [[np.linalg.norm(update[name].astype(np.float64) - previous[name]) for name in names] for update in updates]
    )
    limit_factors = compute_limit_factors(tensors)
    possible_levels = [
        levels
        for levels in possible_levels
        if math.isclose(records[0]["result"].get("norm_limit", 0), max(limit_factors * levels), rel_tol=1e-6)
        and all(map(matches_clipping, all_factors, norms / compute_limits(tensors, levels)))
    ]
    assert possible_levels, f"no documented levels give the limit and the clipping factors of round {round_number}"
    limits = np.max([compute_limits(tensors, levels) for levels in possible_levels], axis=0)

    steps: dict[str, Any] = dict.fromkeys(names, 0.0)
    for index, (update, factors) in enumerate(zip(updates, all_factors, strict=True)):
        print(f"round {round_number}, {counts[index]} samples: smallest clipping factor {factors.min():.2g}")
        for name, factor in zip(names, factors * counts[index] / sum(counts), strict=True):
            trained = update[name].astype(np.float64)
            steps[name] += factor * (trained - previous[name]).ravel()

    for name, limit in zip(names, limits, strict=True):
        values = previous[name].astype(np.float64).ravel()
        expected = values + steps[name]
        bound = WORKSTATION_COUNT * limit / 2**26 + np.spacing(np.abs(following[name])).astype(np.float64).ravel()
        np.testing.assert_array_less(np.abs(following[name].ravel() - expected), bound, err_msg=name)
    next_levels = [
        list(map(adapt_level, levels, np.transpose(reports)))
        for levels in possible_levels
        for reports in itertools.combinations(round_up_norms(norms), WORKSTATION_COUNT - 1)
    ]
    return np.unique(next_levels, axis=0)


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
