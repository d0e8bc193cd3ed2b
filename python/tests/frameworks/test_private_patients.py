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
from torch.utils.data import (
    BatchSampler,
    ConcatDataset,
    DataLoader,
    DistributedSampler,
    IterableDataset,
    RandomSampler,
    SequentialSampler,
    StackDataset,
    Subset,
    SubsetRandomSampler,
    TensorDataset,
    WeightedRandomSampler,
)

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
    actual = send_steps(network, example.compute_loss, DataLoader(patients, 4), clip_norm)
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
    first, second = (
        send_steps(example.create_network(), example.compute_loss, DataLoader(TensorDataset(*rows), 9))
        for rows in (others, together)
    )
    assert (second - first).norm().item() == pytest.approx(expected, abs=1e-6)


@pytest.mark.usefixtures("example")
def test_complex_parameter_is_clipped_as_its_two_components() -> None:
    network = torch.nn.Linear(1, 1, bias=False, dtype=torch.complex64)
    network.register_buffer("phase", torch.ones(3, dtype=torch.complex64))
    fedledger.save_model(network.state_dict(), "model")
    patients = TensorDataset(torch.tensor([[3 + 4j], [0.1j], [complex("nan")]]))
    actual = send_steps(network, lambda network, features: network(features).real.sum(), DataLoader(patients, 3))
    torch.testing.assert_close(actual.float(), torch.tensor([-0.3, 0.4 + 0.1, *[0] * 6]))
    assert fedledger.load_arrays("update")["weight"].shape == (1, 1, 2)


@pytest.mark.usefixtures("example")
def test_parameter_with_two_tensors_of_the_model_counts_twice() -> None:
    network = torch.nn.Sequential(torch.nn.Linear(2, 2), torch.nn.Linear(2, 2))
    fedledger.save_model(network.state_dict(), "model")
    network[1].weight = network[0].weight
    network[1].get_parameter("bias").requires_grad = False
    total = send_steps(network, lambda run, row: 100 * run(row).sum(), DataLoader(TensorDataset(torch.ones(1, 2))))
    assert total.norm().item() == pytest.approx(CLIP_NORM)
    assert not total[-2:].any()


PATIENTS = TensorDataset(torch.ones(4, 8, 2))


class RepeatingDataset(IterableDataset[Any]):  # type: ignore[misc,unused-ignore]
    def __iter__(self) -> Iterator[Any]:
        return iter([PATIENTS[0]] * 2)


class RepeatingLoader(DataLoader[Any]):  # type: ignore[misc,unused-ignore]
    def __iter__(self) -> Any:
        return iter([*super().__iter__()] * 2)


class RepeatingSampler(SequentialSampler):  # type: ignore[misc,unused-ignore]
    def __iter__(self) -> Iterator[int]:
        return iter([0] * len(self))


@pytest.mark.usefixtures("example")
@pytest.mark.parametrize(
    ("batches", "expected"),
    [
        (PATIENTS, "batches is a Dataset"),
        (DataLoader(PATIENTS.tensors[0]), "a batch is a Tensor"),  # type: ignore[arg-type,unused-ignore]
        ([PATIENTS[:], PATIENTS[:]], "batches is a list"),
        (iter(DataLoader(PATIENTS)), "expected a DataLoader"),
        (RepeatingLoader(PATIENTS), "batches is a RepeatingLoader"),
        (DataLoader(RepeatingDataset()), "IterableDataset"),
        (DataLoader(PATIENTS, batch_size=None), "batch_size=None"),
        (DataLoader(PATIENTS, None, sampler=BatchSampler(range(4), 3, drop_last=True)), "batch_size=None"),
        (DataLoader(PATIENTS, batch_sampler=[[0, 0], [1, 2, 3]]), "its own batch_sampler"),
        (DataLoader(PATIENTS, collate_fn=lambda rows: (rows[0][0].expand(9, 8, 2),)), "collate_fn"),
        (DataLoader(PATIENTS, sampler=SubsetRandomSampler([0, 0, 1, 2, 3])), "SubsetRandomSampler"),
        (DataLoader(PATIENTS, sampler=[0, 0, 1, 2]), "has a list"),
        (DataLoader(PATIENTS, sampler=range(3)), "has a range"),
        (DataLoader(PATIENTS, sampler=RepeatingSampler(PATIENTS)), "RepeatingSampler"),
        (DataLoader(PATIENTS, sampler=DistributedSampler(PATIENTS, 3, 2)), "DistributedSampler"),
        (DataLoader(PATIENTS, sampler=RandomSampler(PATIENTS, num_samples=4)), "RandomSampler"),
        (DataLoader(Subset(PATIENTS, [3, -1])), "Subset that repeats"),
        (DataLoader(ConcatDataset([PATIENTS, Subset(PATIENTS, [0])])), "ConcatDataset that repeats"),
        (DataLoader(PATIENTS + TensorDataset(*PATIENTS[2:])), "ConcatDataset that repeats"),
        (DataLoader(StackDataset(Subset(PATIENTS, [0, 0]))), "StackDataset that repeats"),
        (DataLoader(StackDataset(Subset(PATIENTS, [0, 0]), TensorDataset(torch.ones(2)))), "StackDataset that repeats"),
        (DataLoader(StackDataset(PATIENTS, Subset(PATIENTS, [1, 2, 3, 0]))), "StackDataset that repeats"),
        (DataLoader([PATIENTS[0], PATIENTS[0]]), "list that repeats"),  # type: ignore[arg-type,unused-ignore]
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


@pytest.mark.usefixtures("example")
@pytest.mark.parametrize(
    "create_loader",
    [
        lambda patients: DataLoader(patients, 3),
        lambda patients: DataLoader(patients, 3, shuffle=True, num_workers=1),
        lambda patients: DataLoader(patients, 3, sampler=SubsetRandomSampler(range(len(patients)))),
        lambda patients: DataLoader(patients, batch_sampler=BatchSampler(RandomSampler(patients), 3, drop_last=False)),
        lambda patients: DataLoader(Subset(patients, [0]) + Subset(patients, range(1, len(patients))), 3),
        lambda patients: DataLoader(list(patients), 3),  # type: ignore[arg-type,unused-ignore]
    ],
)
def test_each_patient_moves_the_sum_of_an_accepted_loader_by_the_clip_norm(create_loader: Any) -> None:
    network = torch.nn.Linear(2, 1)
    fedledger.save_model(network.state_dict(), "model")
    visits = 10 * torch.randn(7, 8, 2, generator=torch.Generator().manual_seed(0))
    whole, *neighbors = (
        send_steps(network, lambda run, row: run(row).sum(), create_loader(TensorDataset(rows)))
        for rows in [visits, *(visits[torch.arange(7) != index] for index in range(7))]
    )
    assert [(whole - neighbor).norm().item() for neighbor in neighbors] == pytest.approx([CLIP_NORM] * 7)


@pytest.mark.usefixtures("example")
def test_dropout_of_patients_does_not_follow_the_seed_of_the_trainer() -> None:
    network = torch.nn.Sequential(torch.nn.Dropout(), torch.nn.Linear(100, 1))
    fedledger.save_model(network.state_dict(), "model")
    sums = []
    for _ in range(2):
        expected = torch.manual_seed(7).get_state()
        sums.append(send_steps(network, lambda run, row: run(row).sum(), DataLoader(TensorDataset(torch.ones(1, 100)))))
        assert torch.equal(torch.get_rng_state(), expected)
    assert not torch.equal(*sums)


@pytest.mark.usefixtures("example")
def test_patient_whose_loss_raises_counts_as_zero() -> None:
    network = torch.nn.Embedding(4, 2)
    fedledger.save_model(network.state_dict(), "model")

    def send_codes(*codes: int) -> torch.Tensor:
        return send_steps(network, lambda run, code: run(code).sum(), DataLoader(TensorDataset(torch.tensor(codes)), 5))

    torch.testing.assert_close(send_codes(0, 1, 99, 2, 3, 3, -7), send_codes(0, 1, 2, 3, 3))
    with pytest.raises(IndexError):
        send_codes(99, 98)


class AugmentedDataset(TensorDataset):  # type: ignore[misc,unused-ignore]
    def __getitem__(self, index: int) -> Any:
        return (self.tensors[0][index] * torch.rand(100),)


@pytest.mark.usefixtures("example")
@pytest.mark.parametrize(
    "create_options",
    [lambda: {"generator": torch.Generator().manual_seed(0)}, lambda: {"worker_init_fn": torch.manual_seed}],
)
def test_workers_have_secret_seeds(create_options: Any) -> None:
    network = torch.nn.Linear(100, 1)
    fedledger.save_model(network.state_dict(), "model")
    loaders = [DataLoader(AugmentedDataset(torch.ones(1, 100)), num_workers=1, **create_options()) for _ in range(2)]
    assert not torch.equal(*(send_steps(network, lambda run, row: run(row).sum(), loader) for loader in loaders))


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
