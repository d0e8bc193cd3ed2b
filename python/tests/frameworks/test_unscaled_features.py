"""The default noise of real agents on a linear model whose coefficients have unequal units."""

import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

import fedledger

UNITS = np.tile([1, 1 / 300], 30)
FITTED_WEIGHTS = (np.random.default_rng(1).normal(size=(20, 60)) * UNITS / 4).astype(np.float32)


def send_fitted_weights(task: fedledger.Task) -> None:
    weights = FITTED_WEIGHTS[: len(task.get_arrays()["weight"])]
    errors = np.random.default_rng().normal(scale=0.025, size=weights.shape) * UNITS
    task.send({"weight": (weights + errors).astype(np.float32)}, sample_count=100)


# Only the larger tensor is subject to the rule for adaptive decay, and needs the agents' history.
@pytest.mark.parametrize("class_count", [10, 20])
def test_small_coefficients_converge_from_a_random_start(tmp_path: Path, class_count: int) -> None:
    expected = FITTED_WEIGHTS[:class_count]
    initial = np.random.default_rng(2).uniform(-1, 1, expected.shape) / np.sqrt(len(UNITS))
    fedledger.save_model({"weight": initial.astype(np.float32)}, tmp_path / "model")
    flags = ["--model=model", "--output=trained", "--rounds=12", "--directory=consortium"]
    subprocess.run(["fedledger", "demo", *flags, "--", sys.executable, __file__], check=True, cwd=tmp_path)
    errors = (fedledger.load_arrays(tmp_path / "trained")["weight"] - expected) / UNITS
    assert errors.std() < 0.1


if __name__ == "__main__":
    fedledger.run_trainer(send_fitted_weights)
