"""Real agents on a linear model whose coefficients have unequal units."""

import subprocess
import sys
from pathlib import Path

import numpy as np

import fedledger

UNITS = np.tile([1, 1 / 300], 30)
FITTED_WEIGHTS = (np.random.default_rng(1).normal(size=(20, 60)) * UNITS / 4).astype(np.float32)


def send_fitted_weights(task: fedledger.Task) -> None:
    errors = np.random.default_rng().normal(scale=0.025, size=FITTED_WEIGHTS.shape) * UNITS
    task.send({"weight": (FITTED_WEIGHTS + errors).astype(np.float32)}, sample_count=100)


def test_small_coefficients_converge_from_a_random_start(tmp_path: Path) -> None:
    expected = FITTED_WEIGHTS
    initial = np.random.default_rng(2).uniform(-1, 1, expected.shape) / np.sqrt(len(UNITS))
    fedledger.save_model({"weight": initial.astype(np.float32)}, tmp_path / "model")
    flags = ["--model=model", "--output=trained", "--rounds=3", "--directory=consortium"]
    subprocess.run(["fedledger", "demo", *flags, "--", sys.executable, __file__], check=True, cwd=tmp_path)
    errors = (fedledger.load_arrays(tmp_path / "trained")["weight"] - expected) / UNITS
    # The mean of four sites has a deviation of 0.0125, and its estimate from 1,200 values one of 0.00026.
    assert errors.std() < 0.014


if __name__ == "__main__":
    fedledger.run_trainer(send_fitted_weights)
