"""Runs the study example, and compares the server optimizers with Flower's strategies, on running consortiums."""

import hashlib
import json
import os
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from flwr.common import Code, FitRes, Status, ndarrays_to_parameters, parameters_to_ndarrays
from flwr.server.strategy import FedAdam, FedAvgM

import fedledger
from local_consortium import WORKSTATION_COUNT, run_consortium

REPOSITORY = Path(__file__).parents[3]
ROUND_COUNT = 8
SAMPLE_COUNTS = (100, 150, 200, 300)
# The rounding bound of docs/models.md for the mean update, at norm_limit=1.
MEAN_ERROR_BOUND = WORKSTATION_COUNT / 2**26


def test_study_example(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("PATH", str(Path(sys.executable).parent), prepend=os.pathsep)
    directory = tmp_path / "study"
    output = subprocess.check_output([REPOSITORY / "examples/study/run.sh", directory], text=True)
    print(output)
    assert "ALERT" in output
    best_round, best_digest, best_accuracy = re.findall(r"(?m)^(\d+) +(\w+) +(\S+) ±\S+ +\S+ ±\S+ +best", output)[-1]
    assert hashlib.sha256((directory / "final.safetensors").read_bytes()).hexdigest().startswith(best_digest)
    assert f"of round {best_round} (manifest" in output
    exported_accuracy = json.loads(output.splitlines()[-1])["accuracy"]
    assert exported_accuracy > 0.95
    # The workstations evaluate on their own scans.
    assert exported_accuracy == pytest.approx(float(best_accuracy), abs=0.02)
    for name in ("north", "east", "south", "west"):
        learning_rates = re.findall(r"learning_rate=(\S+)", (directory / f"{name}-trainer.log").read_text())
        assert list(dict.fromkeys(learning_rates)) == ["0.002", "0.0005"]


def run_trainer(directory: Path, index: int) -> list[tuple[Any, Any]]:
    """Return the global weights and the update of each round."""
    random = np.random.default_rng(index)
    rounds = []
    for task in fedledger.receive_tasks(directory, connect_timeout=60):
        assert task.applied_round_count == task.round_number - 1
        weights = task.get_arrays()["weight"]
        differences = random.normal(1, 1, weights.size) * np.geomspace(1e-7, 1e-2, weights.size)
        trained = (weights + differences).astype(weights.dtype)
        rounds.append((weights, trained.astype(np.float64) - weights))
        assert task.send([trained], sample_count=SAMPLE_COUNTS[index]).status == "finalized"
    return rounds


@pytest.mark.parametrize("dtype", [np.float32, np.float64])
@pytest.mark.parametrize(
    ("settings", "strategy_type", "arguments", "gain"),
    [
        (
            "server_optimizer=fedavgm server_learning_rate=0.5 server_momentum=0.8",
            FedAvgM,
            {"server_learning_rate": 0.5, "server_momentum": 0.8},
            0.5 / (1 - 0.8),
        ),
        ("server_optimizer=fedadam", FedAdam, {"eta": 3e-3, "tau": 1e-3}, 3.4 * 3e-3 / 1e-3),
    ],
    ids=["fedavgm", "fedadam"],
)
def test_server_optimizer_matches_flower(
    tmp_path: Path, dtype: Any, settings: str, strategy_type: Any, arguments: dict[str, float], gain: float
) -> None:
    """`gain` bounds the change of a step for a unit change of the mean updates (docs/studies.md)."""
    initial = np.random.default_rng(9).normal(0, 0.01, 5000).astype(dtype)
    fedledger.save_model({"weight": initial}, tmp_path / "model")
    flags = [f"--set={setting}" for setting in ["norm_limit=1", *settings.split()]]
    with (
        ThreadPoolExecutor(WORKSTATION_COUNT) as executor,
        run_consortium(tmp_path / "model", f"--rounds={ROUND_COUNT + 1}", *flags) as directories,
    ):
        histories = list(executor.map(run_trainer, directories, range(WORKSTATION_COUNT)))

    expected = initial.astype(np.float64)
    strategy = strategy_type(initial_parameters=ndarrays_to_parameters([expected]), **arguments)
    bound = 0.0
    for round_number in range(1, ROUND_COUNT + 1):
        updates = [ndarrays_to_parameters([expected + history[round_number - 1][1]]) for history in histories]
        results = [
            (None, FitRes(Status(Code.OK, ""), update, sample_count, {}))
            for update, sample_count in zip(updates, SAMPLE_COUNTS, strict=True)
        ]
        (expected,) = parameters_to_ndarrays(strategy.aggregate_fit(round_number, results, [])[0])
        actual = histories[0][round_number][0]
        bound += gain * MEAN_ERROR_BOUND + np.spacing(np.abs(actual).max()) / 2
        error = np.abs(actual - expected).max()
        assert error <= bound, f"{round_number=}"
    print(f"after {ROUND_COUNT} rounds: {error=:.2g}, {bound=:.2g}, distance {np.abs(actual - initial).max():.2g}")
