"""`Task.get_state_dict(network)` omits only the tensors whose values it loads through others."""

from collections.abc import Callable
from pathlib import Path

import numpy as np
import pytest
import safetensors.torch
import torch
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard

import fedledger
from file_task import create_task

Selector = Callable[[torch.Tensor], dict[str, torch.Tensor]]

# Each selects tensors from a 4 x 4 matrix. The model's file holds all but "extra".
VIEWS: dict[str, Selector] = {
    "tie": lambda matrix: {"extra": matrix, "a": matrix},
    "transposition": lambda matrix: {"a": matrix, "extra": matrix.T},
    "columns": lambda matrix: {"a": matrix, "extra": matrix[:, 1::2]},
    "whole of slices": lambda matrix: {"a": matrix[:, :1], "b": matrix[:, 1:], "extra": matrix},
    "complex": lambda matrix: {"a": matrix, "extra": torch.view_as_complex(matrix.view(8, 2)).conj()},
    "imaginary": lambda matrix: {"a": matrix, "extra": torch.view_as_complex(matrix.view(8, 2)).conj().imag},
    "bytes": lambda matrix: {"a": matrix[1:], "extra": matrix[2].view(torch.uint8)[1:]},
}
OTHER_TENSORS: dict[str, Selector] = {
    "disjoint rows": lambda matrix: {"a": matrix[:2], "extra": matrix[2:]},
    "interleaved columns": lambda matrix: {"a": matrix[:, ::2], "extra": matrix[:, 1::2]},
    "partial overlap": lambda matrix: {"a": matrix[:3], "extra": matrix[2:]},
    "gap": lambda matrix: {"a": matrix[0], "b": matrix[3], "extra": matrix},
    "other storage": lambda matrix: {"a": matrix, "extra": matrix.clone()},
    "empty": lambda matrix: {"a": matrix, "b": matrix.new_empty(0), "extra": matrix.new_empty(0)},
}


def create_network(tensors: dict[str, torch.Tensor]) -> torch.nn.Module:
    network = torch.nn.Module()
    for name, tensor in tensors.items():
        network.register_buffer(name, tensor)
    return network


def create_task_without_extra(tensors: dict[str, torch.Tensor], directory: Path) -> fedledger.Task:
    fedledger.save_model({name: tensor for name, tensor in tensors.items() if name != "extra"}, directory / "model")
    return create_task(directory / "model", directory / "trained")


def create_tied_network() -> torch.nn.Sequential:
    network = torch.nn.Sequential(torch.nn.Linear(2, 2), torch.nn.Linear(2, 2), torch.nn.Linear(2, 2))
    network[2].weight = network[0].weight
    return network


@pytest.mark.parametrize("kind", VIEWS)
@pytest.mark.parametrize(("device", "assign"), [("cpu", False), ("cpu", True), ("meta", True)])
def test_view_is_loaded_and_stays_a_view(kind: str, device: str, assign: bool, tmp_path: Path) -> None:
    expected = VIEWS[kind](torch.rand(4, 4))
    task = create_task_without_extra(expected, tmp_path)
    network = create_network(VIEWS[kind](torch.zeros(4, 4, device=device)))
    network.load_state_dict(task.get_state_dict(network), assign=assign)
    torch.testing.assert_close(network.state_dict(), expected, rtol=0, atol=0)
    network.get_buffer("a").add_(1)
    expected["a"].add_(1)
    torch.testing.assert_close(network.state_dict(), expected, rtol=0, atol=0)
    task.send(network.state_dict(), sample_count=1)
    del expected["extra"]
    torch.testing.assert_close(safetensors.torch.load_file(tmp_path / "trained"), expected, rtol=0, atol=0)


@pytest.mark.parametrize("kind", OTHER_TENSORS)
@pytest.mark.parametrize("device", ["cpu", "meta"])
def test_tensor_with_values_of_its_own_is_reported_missing(kind: str, device: str, tmp_path: Path) -> None:
    task = create_task_without_extra(OTHER_TENSORS[kind](torch.rand(4, 4)), tmp_path)
    network = create_network(OTHER_TENSORS[kind](torch.zeros(4, 4, device=device)))
    with pytest.raises(RuntimeError, match=r"Missing key.*extra"):
        network.load_state_dict(task.get_state_dict(network), assign=device == "meta")


def test_expanded_view_and_slice_of_an_array_are_loaded(tmp_path: Path) -> None:
    array = np.zeros(4, np.float32)
    values = torch.from_numpy(array)
    network = create_network({"a": values, "extra": values.expand(2, 4), "tail": torch.from_numpy(array[2:])})
    network.load_state_dict(create_task_without_extra({"a": torch.arange(4.0)}, tmp_path).get_state_dict(network))
    assert array.tolist() == [0, 1, 2, 3]


def test_tied_parameters_stay_one_parameter_after_assignment(tmp_path: Path) -> None:
    expected = create_tied_network().state_dict()
    with torch.device("meta"):
        network = create_tied_network()
    network.load_state_dict(create_task_without_extra(expected, tmp_path).get_state_dict(network), assign=True)
    torch.testing.assert_close(network.state_dict(), expected, rtol=0, atol=0)
    assert network.get_parameter("0.weight") is network.get_parameter("2.weight")
    assert all(parameter.requires_grad for parameter in network.parameters())


def test_view_that_was_trained_apart_from_its_source_is_refused(tmp_path: Path) -> None:
    network = create_network(VIEWS["columns"](torch.rand(4, 4)))
    task = create_task_without_extra(network.state_dict(), tmp_path)
    network.load_state_dict(task.get_state_dict(network))
    network.double().get_buffer("extra").add_(1)
    with pytest.raises(ValueError, match="'extra' is no longer a view of 'a'"):
        task.send(network.state_dict(), sample_count=1)


def test_noise_on_each_name_of_a_tie_is_accepted(tmp_path: Path) -> None:
    network = create_tied_network()
    task = create_task_without_extra(network.state_dict(), tmp_path)
    network.load_state_dict(task.get_state_dict(network))
    trained = {name: tensor + torch.rand_like(tensor) for name, tensor in network.state_dict().items()}
    task.send(trained, sample_count=1)
    assert torch.equal(fedledger.load_state_dict(tmp_path / "trained")["0.weight"], trained["0.weight"])


def test_tensor_without_values_is_named(tmp_path: Path) -> None:
    with pytest.raises(ValueError, match="'weight' has no values"):
        fedledger.save_model(torch.nn.Linear(2, 2, device="meta").state_dict(), tmp_path / "model")


def test_sharded_network_gets_an_error_whose_remedy_works(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    from torch.distributed.checkpoint.state_dict import StateDictOptions, get_model_state_dict, set_model_state_dict

    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    expected = create_tied_network().state_dict()
    task = create_task_without_extra(expected, tmp_path)
    torch.distributed.init_process_group("gloo", rank=0, world_size=1, init_method=(tmp_path / "store").as_uri())
    try:
        network = create_tied_network()
        fully_shard(network, mesh=init_device_mesh("cpu", (1,)))
        with pytest.raises(TypeError, match=r"'0\.weight' is a DTensor.*full_state_dict"):
            task.get_state_dict(network)
        with pytest.raises(TypeError, match=r"'0\.weight' is a DTensor.*full_state_dict"):
            task.send(network.state_dict(), sample_count=1)
        options = StateDictOptions(full_state_dict=True)
        set_model_state_dict(network, dict(task.get_state_dict()), options=options)
        task.send(get_model_state_dict(network, options=options), sample_count=1)
    finally:
        torch.distributed.destroy_process_group()
    assert torch.equal(fedledger.load_state_dict(tmp_path / "trained")["0.weight"], expected["0.weight"])
