"""Task.send_patient_steps, through examples/private_patients."""

import importlib
import json
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
import torch
from torch.utils.data import BatchSampler, DataLoader, RandomSampler, TensorDataset, WeightedRandomSampler

import fedledger
from file_task import create_task

EXAMPLE = Path(__file__).parents[3] / "examples/private_patients"
CLIP_NORM = 0.5


@pytest.fixture
def example(monkeypatch: pytest.MonkeyPatch, tmp_path: Path) -> Iterator[Any]:
    monkeypatch.chdir(tmp_path)
    monkeypatch.syspath_prepend(EXAMPLE)
    module = importlib.import_module("train")
    fedledger.save_model(module.create_network().state_dict(), "model")
    yield module
    del sys.modules["train"], sys.modules["network"]


def send_steps(network: torch.nn.Module, compute_loss: Any, batches: Any, clip_norm: float = CLIP_NORM) -> torch.Tensor:
    task = create_task(Path("model"), Path("update"), patient_clip_norm=clip_norm)
    task.send_patient_steps(network, compute_loss, batches, patient_count=10)
    sums = fedledger.load_state_dict("update")
    assert all(total.dtype == torch.float64 for total in sums.values())
    return torch.cat([sums[name].ravel() for name in network.state_dict()])


def test_sum_equals_a_loop_over_the_patients(example: Any) -> None:
    patients = example.generate_patients(9, seed=0)
    network = example.create_network()
    clip_norm = 2.0
    actual = send_steps(network, example.compute_loss, [patients[:4], patients[4:]], clip_norm)
    gradients = [
        torch.nn.utils.parameters_to_vector(
            torch.autograd.grad(example.compute_loss(network, *patient), list(network.parameters()))
        )
        for patient in patients
    ]
    norms = [gradient.norm().item() for gradient in gradients]
    assert min(norms) < clip_norm < max(norms)
    expected = -sum(gradient * min(1, clip_norm / norm) for gradient, norm in zip(gradients, norms, strict=True))
    torch.testing.assert_close(actual.float(), expected)


@pytest.mark.parametrize(("label", "expected"), [(100, CLIP_NORM), (1e30, CLIP_NORM), (torch.nan, 0), (torch.inf, 0)])
def test_all_visits_of_one_patient_move_the_sum_by_at_most_the_clip_norm(
    example: Any, label: float, expected: float
) -> None:
    others = example.generate_patients(5, seed=0).tensors
    outlier = (torch.ones(1, 8, 16), torch.full((1, 8), float(label)), torch.ones(1, 8))
    together = [torch.cat(pair) for pair in zip(others, outlier, strict=True)]
    first, second = (send_steps(example.create_network(), example.compute_loss, [rows]) for rows in (others, together))
    assert (second - first).norm().item() == pytest.approx(expected, abs=1e-6)


@pytest.mark.usefixtures("example")
def test_parameter_with_two_tensors_of_the_model_counts_twice() -> None:
    network = torch.nn.Sequential(torch.nn.Linear(2, 2), torch.nn.Linear(2, 2))
    fedledger.save_model(network.state_dict(), "model")
    network[1].weight = network[0].weight
    network[1].get_parameter("bias").requires_grad = False
    total = send_steps(network, lambda run, row: 100 * run(row).sum(), [(torch.ones(1, 2),)])
    assert total.norm().item() == pytest.approx(CLIP_NORM)
    assert not total[-2:].any()


PATIENTS = TensorDataset(torch.ones(4, 8, 2))


@pytest.mark.usefixtures("example")
@pytest.mark.parametrize(
    ("batches", "expected"),
    [
        (PATIENTS, "batches is a Dataset"),
        ([torch.ones(1, 8, 2)], "a batch is a Tensor"),
        (DataLoader(PATIENTS, batch_size=2, drop_last=True), "drop_last=True"),
        (DataLoader(PATIENTS, batch_sampler=BatchSampler(range(4), 2, drop_last=True)), "drop_last=True"),
        (DataLoader(PATIENTS, sampler=WeightedRandomSampler([9, 1, 1, 1], 4)), "WeightedRandomSampler"),
        (DataLoader(PATIENTS, sampler=RandomSampler(PATIENTS, replacement=True)), "RandomSampler"),
        (DataLoader(PATIENTS, sampler=RandomSampler(PATIENTS, num_samples=8)), "RandomSampler"),
    ],
)
def test_batches_that_exceed_the_sensitivity_are_refused(batches: Any, expected: str) -> None:
    network = torch.nn.Linear(2, 1)
    fedledger.save_model(network.state_dict(), "model")
    with pytest.raises((TypeError, ValueError), match=expected):
        send_steps(network, lambda run, row: run(row).sum(), batches)


def test_shuffled_batches_give_the_same_sum(example: Any) -> None:
    patients = example.generate_patients(9, seed=0)
    ordered, shuffled = (
        send_steps(example.create_network(), example.compute_loss, DataLoader(patients, 4, shuffle=is_shuffled))
        for is_shuffled in (False, True)
    )
    torch.testing.assert_close(shuffled.float(), ordered.float())


def test_steps_need_the_patient_unit(example: Any) -> None:
    with pytest.raises(RuntimeError, match="privacy_unit=patient"):
        example.train_round(create_task(Path("model"), Path("update")), example.generate_patients(1, seed=0))


@pytest.mark.usefixtures("example")
def test_example_learns_and_spends_its_budget() -> None:
    settings = "privacy=differential,privacy_unit=patient,clip_norm=1,epsilon=1,rounds=3,server_optimizer=fedavgm"
    flags = ["--model=model", "--output=trained", "--rounds=3", "--directory=consortium"]
    flags.append(f"--set={settings},server_learning_rate=3")
    subprocess.run(["fedledger", "demo", *flags, "--", sys.executable, EXAMPLE / "train.py"], check=True)
    evaluation = json.loads(subprocess.check_output([sys.executable, EXAMPLE / "evaluate.py", "trained"]))
    print(evaluation)
    assert evaluation["accuracy"] > 0.93
    status = subprocess.check_output(["fedledger", "workstation", "status", "--directory=consortium/workstations/0"])
    assert b"epsilon 1 of 1 is spent for each patient" in status
