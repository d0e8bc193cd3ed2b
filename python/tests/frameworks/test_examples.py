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
CAPTURE_SCRIPT = """"$@" &&
cp "$FEDLEDGER_OUTPUT" "trained-$FEDLEDGER_APPLIED_ROUNDS-$FEDLEDGER_PARTITION_INDEX" &&
cp "$FEDLEDGER_INPUT" "global-$FEDLEDGER_APPLIED_ROUNDS-$FEDLEDGER_PARTITION_INDEX"
"""


@pytest.fixture(autouse=True)
def enter_temporary_directory(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("PATH", str(Path(sys.executable).parent), prepend=os.pathsep)


def train_example(name: str, round_count: int, command: list[str]) -> Any:
    """Return the output of the example's evaluate.py, after a check of each round."""
    shutil.copytree(REPOSITORY / "examples" / name, ".", dirs_exist_ok=True)
    subprocess.run(["python", "create_model.py", "model"], check=True)
    output_path = f"global-{round_count}-0"
    flags = ["--model", "model", "--rounds", str(round_count), "--output", output_path, "--directory", "consortium"]
    subprocess.run(["fedledger", "demo", *flags, "--", "sh", "-c", CAPTURE_SCRIPT, "sh", *command], check=True)
    manifest = json.loads(subprocess.check_output(["fedledger", "model", "inspect", "--json", "model"]))
    levels = np.zeros(sum(spec["rule"] == "averaged" for spec in manifest["tensors"]))
    applied_count = 0
    for path in sorted(Path("consortium/workstations/0/rounds").glob("*.json")):
        result = json.loads(path.read_text())["result"]
        levels = check_round(result, applied_count, manifest["tensors"], levels)
        applied_count += result["model_applied"]
    assert applied_count == round_count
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


def adapt_levels(levels: Any, reports: Any, is_repeated: bool) -> Any:
    """Return the next level of each tensor, given one row of reports for each of four hospitals, so f = 1."""
    targets = np.sort(reports, axis=0)[-2]
    lowest, highest = (levels, np.inf) if is_repeated else (levels / 2, 2 * levels)
    return np.where(targets == 0, levels, np.where(levels == 0, targets, np.clip(targets, lowest, highest)))


def check_round(result: Any, applied_count: int, specs: list[Any], levels: Any) -> Any:
    """Require the documented limits, and a repetition or the plain weighted mean. Return the next round's levels."""
    paths = [f"trained-{applied_count}-{index}" for index in range(WORKSTATION_COUNT)]
    counts = [int(safetensors.safe_open(path, "numpy").metadata()["fedledger.sample_count"]) for path in paths]
    assert len(set(counts)) == WORKSTATION_COUNT, "the split must be uneven"
    previous, following = (safetensors.numpy.load_file(f"global-{applied_count + step}-0") for step in (0, 1))
    names = [spec["name"] for spec in specs if spec["rule"] == "averaged"]
    updates = [safetensors.numpy.load_file(path) for path in paths]
    tensors = [previous[name] for name in names]
    norms = np.array(
        [[np.linalg.norm(update[name].astype(np.float64) - previous[name]) for name in names] for update in updates]
    )
    limits = compute_limits(tensors, levels)
    assert result.get("clipped_count", 0) == np.count_nonzero(np.linalg.norm(norms / limits, axis=1) > 1)
    if result.get("repeated"):
        reports = round_up_norms(norms)
        raised = adapt_levels(levels, reports, is_repeated=True)
        if result.get("clipped_count", 0) > 2:
            return raised
        # A repetition for precision lowers a level to the largest report, but at most 64 times the second largest.
        lowered = np.minimum(reports.max(axis=0), 64 * np.sort(reports, axis=0)[-2])
        return np.where(lowered > 0, np.minimum(raised, lowered), raised)

    assert not {"inexact", "clipped_count", "weight_capped_count", "weight_raised_count"} & result.keys(), result
    largest_limit = max(compute_limit_factors(tensors) * np.where(levels > 0, levels, levels.max()))
    assert math.isclose(result.get("norm_limit", 0), largest_limit, rel_tol=1e-6)
    for spec in specs:
        if spec["rule"] == "kept":
            np.testing.assert_array_equal(following[spec["name"]], previous[spec["name"]], strict=True)
    for name, limit in zip(names, limits, strict=True):
        expected = np.average([update[name].astype(np.float64) for update in updates], axis=0, weights=counts)
        # A value that stops at zero instead of crossing it may have twice the rounding error (docs/models.md).
        is_stopped = (following[name] == 0) & (expected * previous[name] < 0)
        rounding_error = np.where(is_stopped, 2, 1) * WORKSTATION_COUNT * limit / 2**26
        bound = rounding_error + np.spacing(np.abs(following[name])).astype(np.float64)
        np.testing.assert_array_less(np.abs(following[name] - expected), bound, err_msg=name)
    return adapt_levels(levels, round_up_norms(norms), is_repeated=False)


def test_flower_client_matches_central_training() -> None:
    evaluation = train_example("breast_cancer", 5, ["fedledger-flower", "client:app"])
    assert evaluation["accuracy"] >= evaluation["central_accuracy"] - 0.005


def test_pytorch_network_learns_to_detect_lesions() -> None:
    evaluation = train_example("scans", 4, ["python", "train.py"])
    assert 4_500_000 < evaluation["parameter_count"] < 5_500_000
    assert evaluation["accuracy"] > 0.98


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
