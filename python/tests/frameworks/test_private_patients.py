"""The mechanism and the accounting of examples/private_patients."""

import importlib
import json
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
import torch

import fedledger
from file_task import create_task

EXAMPLE = Path(__file__).parents[3] / "examples/private_patients"


@pytest.fixture
def example(monkeypatch: pytest.MonkeyPatch, tmp_path: Path) -> Iterator[Any]:
    monkeypatch.chdir(tmp_path)
    monkeypatch.syspath_prepend(EXAMPLE)
    module = importlib.import_module("train")
    fedledger.save_model(module.create_network().state_dict(), "model")
    yield module
    del sys.modules["train"], sys.modules["network"]


def compute_gradient_sum(example: Any, batch: Any) -> torch.Tensor:
    """Return the sum of the clipped gradients and the noise of one step."""
    network = example.create_network()
    initial = torch.nn.utils.parameters_to_vector(network.parameters())
    example.run_private_epoch(network, [batch])
    step = initial - torch.nn.utils.parameters_to_vector(network.parameters())
    return step.detach() * float(example.SAMPLE_RATE * example.DECLARED_PATIENT_COUNT / 0.5)


def test_all_visits_of_a_patient_are_clipped_together(example: Any, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(example, "NOISE_MULTIPLIER", 0.0)
    # The label 100 makes the gradient of each of the eight visits exceed the limit.
    patient = (torch.ones(1, 8, 16), torch.full((1, 8), 100.0), torch.ones(1, 8))
    actual = torch.linalg.vector_norm(compute_gradient_sum(example, patient))
    assert actual == pytest.approx(example.MAX_GRADIENT_NORM, rel=0.01)


def test_noise_has_the_accounted_deviation_and_ignores_earlier_seeds(example: Any) -> None:
    padding = (torch.zeros(1, 8, 16), torch.zeros(1, 8), torch.zeros(1, 8))
    draws = []
    for _ in range(20):
        torch.manual_seed(42)
        draws.append(compute_gradient_sum(example, padding))
    deviation = torch.stack(draws).var(dim=0).mean().sqrt()
    assert deviation == pytest.approx(example.NOISE_MULTIPLIER * example.MAX_GRADIENT_NORM, rel=0.07)


def test_example_learns_and_stops_at_its_budget(example: Any) -> None:
    flags = ["--model=model", "--output=trained", "--rounds=2", "--directory=consortium"]
    subprocess.run(["fedledger", "demo", *flags, "--", sys.executable, EXAMPLE / "train.py"], check=True)
    evaluation = json.loads(subprocess.check_output([sys.executable, EXAMPLE / "evaluate.py", "trained"]))
    print(evaluation)
    assert evaluation["accuracy"] > 0.93
    task = create_task(Path("model"), Path("update"), state_directory=Path("consortium/workstations/0/trainer"))
    with pytest.raises(RuntimeError, match="above --max-epsilon 1"):
        example.train_round(task, example.generate_patients(100, seed=0), max_epsilon=1)
    assert json.loads(task.load_state(example.HISTORY_NAME) or "") == [[2.0, 1 / 16, 32]]
    assert not Path("update").exists()
