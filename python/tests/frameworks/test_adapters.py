from pathlib import Path
from typing import Any

import numpy as np
import pytest
import safetensors.numpy
import safetensors.torch
import torch
from flwr.app import ArrayRecord, Context, Message, MetricRecord, RecordDict
from flwr.client import Client, NumPyClient
from flwr.clientapp import ClientApp
from flwr.clientapp.mod import LocalDpMod

import fedledger
from fedledger.flower import Adapter, FlowerClient
from file_task import create_task


@pytest.mark.parametrize("dtype", [torch.float16, torch.bfloat16, torch.float64, torch.float8_e4m3fn, torch.int64])
@pytest.mark.parametrize("getter", ["get_state_dict", "get_arrays"])
def test_torch_tensors_survive_a_task(dtype: torch.dtype, getter: str, tmp_path: Path) -> None:
    expected = {str(shape): (10 * torch.rand(shape)).to(dtype) for shape in [(), (1,), (0,), (2, 3)]}
    safetensors.torch.save_file(expected, tmp_path / "model")
    task = create_task(tmp_path / "model", tmp_path / "trained")
    task.send(getattr(task, getter)(), sample_count=1)
    torch.testing.assert_close(safetensors.torch.load_file(tmp_path / "trained"), expected, rtol=0, atol=0)


def test_tied_and_channels_last_parameters_are_saved(tmp_path: Path) -> None:
    network = torch.nn.Sequential(torch.nn.Conv2d(2, 3, 2), torch.nn.Conv2d(2, 3, 2)).bfloat16()
    network[1].weight = network[0].weight = torch.nn.Parameter(
        torch.rand(3, 2, 2, 2, dtype=torch.bfloat16).contiguous(memory_format=torch.channels_last)
    )
    fedledger.save_model(network.state_dict(keep_vars=True), tmp_path / "model")
    assert rb"{\"1.weight\": \"0.weight\"}" in (tmp_path / "model").read_bytes()
    torch.testing.assert_close(fedledger.load_state_dict(tmp_path / "model"), network.state_dict(), rtol=0, atol=0)


@pytest.mark.parametrize("metadata", [{}, {"fedledger.tied": '{"query": "fused", "transposed": "fused"}'}])
def test_network_with_ties_and_slices_loads_a_file_without_them(metadata: dict[str, str], tmp_path: Path) -> None:
    expected = {"fused": torch.rand(3, 3), "obsolete_mask": torch.ones(2)}
    safetensors.torch.save_file(expected, tmp_path / "model", metadata)
    network = torch.nn.Module()
    fused = torch.zeros(3, 3)
    for name, view in {"head": fused, "fused": fused, "query": fused[1:], "transposed": fused.T}.items():
        network.register_buffer(name, view)
    task = create_task(tmp_path / "model", tmp_path / "trained")
    with pytest.warns(UserWarning, match="obsolete_mask"):
        network.load_state_dict(task.get_state_dict(network))
    fused[1:] += 1
    expected["fused"][1:] += 1
    task.send(network.state_dict(), sample_count=1)
    torch.testing.assert_close(safetensors.torch.load_file(tmp_path / "trained"), expected, rtol=0, atol=0)
    network.register_buffer("untied", torch.zeros(1))
    with pytest.warns(UserWarning), pytest.raises(RuntimeError, match=r"Missing key.*untied"):
        network.load_state_dict(task.get_state_dict(network))


def test_no_integer_seed_reproduces_the_seeded_torch_generator() -> None:
    fedledger.seed_generators()
    noise = torch.randn(100_000)
    assert abs(noise.mean()) < 0.03 and abs(noise.std() - 1) < 0.03
    torch.manual_seed(torch.initial_seed())
    assert not torch.equal(torch.randn(100_000), noise)


class AddingClient(NumPyClient):  # type: ignore[misc,unused-ignore]
    def fit(self, parameters: Any, config: Any) -> Any:
        return [array + config["server_round"] * config["step"] for array in parameters], 5, {"loss": 0.125}


def create_client(context: Context) -> Client:
    return AddingClient().to_client()


def create_message_app(*, is_positional: bool, mods: Any = None) -> ClientApp:
    def train(message: Message, context: Context) -> Message:
        round_number: Any = message.content.config_records["config"]["server-round"]
        step = round_number * context.run_config["step"]
        state_dict = message.content.array_records["arrays"].to_torch_state_dict()
        trained: Any = {name: tensor + step for name, tensor in state_dict.items()}
        arrays = ArrayRecord([tensor.numpy() for tensor in trained.values()] if is_positional else trained)
        metrics = MetricRecord({"num-examples": 5, "loss": 0.125})
        return Message(RecordDict({"arrays": arrays, "metrics": metrics}), reply_to=message)

    app = ClientApp(mods=mods)
    app.train()(train)
    return app


@pytest.mark.parametrize(
    "client",
    [
        AddingClient(),
        create_client,
        ClientApp(create_client),
        create_message_app(is_positional=False),
        create_message_app(is_positional=True),
    ],
)
def test_flower_client_is_trained_and_keeps_its_metrics(client: FlowerClient, tmp_path: Path) -> None:
    model: dict[str, Any] = {"z": np.zeros(2, np.float32), "a": np.ones((1, 1)), "counter": np.array(1)}
    fedledger.save_model(model, tmp_path / "model")
    adapter = Adapter(client, fit_config={"step": 2}, run_config={"step": 2})
    adapter.run_task(create_task(tmp_path / "model", tmp_path / "trained", applied_round_count=2))
    trained = safetensors.numpy.load_file(tmp_path / "trained")
    for name, array in model.items():
        np.testing.assert_array_equal(trained[name], array + 6, strict=True)
    assert safetensors.safe_open(tmp_path / "trained", "numpy").metadata() == {"fedledger.sample_count": "5"}


def test_flower_mod_clips_the_update(tmp_path: Path) -> None:
    fedledger.save_model({"weight": np.zeros(4)}, tmp_path / "model")
    mod = LocalDpMod(clipping_norm=1.0, sensitivity=0.0, epsilon=1.0, delta=0.5)
    adapter = Adapter(create_message_app(is_positional=False, mods=[mod]), run_config={"step": 2})
    adapter.run_task(create_task(tmp_path / "model", tmp_path / "trained"))
    np.testing.assert_allclose(safetensors.numpy.load_file(tmp_path / "trained")["weight"], 0.5)


def test_invalid_flower_client_is_named(tmp_path: Path) -> None:
    with pytest.raises(TypeError, match="an instance of NumPyClient"):
        Adapter(AddingClient)  # type: ignore[arg-type,unused-ignore]
    fedledger.save_model([np.zeros(1)], tmp_path / "model")
    client_without_fit: Any = type("ClientWithoutFit", (NumPyClient,), {})()
    with pytest.raises(RuntimeError, match="does not implement `fit`"):
        Adapter(client_without_fit).run_task(create_task(tmp_path / "model", tmp_path / "trained"))


def test_lazy_network_loads_the_model(tmp_path: Path) -> None:
    expected = torch.nn.Linear(3, 2).state_dict()
    fedledger.save_model(expected, tmp_path / "model")
    network = torch.nn.LazyLinear(2)
    network.load_state_dict(create_task(tmp_path / "model", tmp_path / "trained").get_state_dict(network))
    torch.testing.assert_close(network.state_dict(), expected, rtol=0, atol=0)


@pytest.mark.parametrize(
    "tensor",
    [
        torch.eye(3).to_sparse(),
        torch.eye(3).to_sparse_csr(),
        torch.eye(4).to_sparse_bsr(2),
        torch.tensor([1 + 2j]).conj(),
    ],
)
def test_sparse_and_conjugate_buffers_survive_a_task(tensor: torch.Tensor, tmp_path: Path) -> None:
    fedledger.save_model({"buffer": tensor}, tmp_path / "model")
    network = torch.nn.Module()
    network.register_buffer("buffer", (2 * tensor).conj())
    task = create_task(tmp_path / "model", tmp_path / "trained")
    network.load_state_dict(task.get_state_dict(network))
    task.send(network.state_dict(), sample_count=1)
    assert torch.equal(safetensors.torch.load_file(tmp_path / "trained")["buffer"], tensor.to_dense())


@pytest.mark.parametrize("layout", [torch.sparse_csr, torch.sparse_csc, torch.sparse_bsr, torch.sparse_bsc])
def test_compressed_buffer_loads_stored_zeros_and_refuses_further_values(layout: torch.layout, tmp_path: Path) -> None:
    blocksize = (2, 2) if layout in (torch.sparse_bsr, torch.sparse_bsc) else None
    network = torch.nn.Module()
    network.register_buffer("edges", torch.eye(4).to_sparse(layout=layout, blocksize=blocksize))
    expected = torch.diag(torch.tensor([0.0, 0, 3, 4]))
    fedledger.save_model({"edges": expected}, tmp_path / "model")
    network.load_state_dict(create_task(tmp_path / "model", tmp_path / "trained").get_state_dict(network))
    assert torch.equal(network.get_buffer("edges").to_dense(), expected)

    fedledger.save_model({"edges": torch.ones(4, 4)}, tmp_path / "dense")
    with pytest.raises(ValueError, match=r"'edges'.*COO"):
        create_task(tmp_path / "dense", tmp_path / "trained").get_state_dict(network)


def test_modules_load_the_model_as_their_current_version(tmp_path: Path) -> None:
    network: Any = torch.nn.Sequential(torch.nn.BatchNorm1d(2))
    versions = []
    network[0].register_load_state_dict_pre_hook(lambda *arguments: versions.append(arguments[3].get("version")))
    fedledger.save_model(network.state_dict(), tmp_path / "model")
    network.load_state_dict(create_task(tmp_path / "model", tmp_path / "trained").get_state_dict(network))
    assert versions == [torch.nn.BatchNorm1d._version]


def test_model_without_batchnorm_counters_loads(tmp_path: Path) -> None:
    network = torch.nn.Sequential(torch.nn.BatchNorm1d(2))
    model = {name: tensor + 1 for name, tensor in network.state_dict().items() if name != "0.num_batches_tracked"}
    fedledger.save_model(model, tmp_path / "model")
    network.load_state_dict(create_task(tmp_path / "model", tmp_path / "trained").get_state_dict(network))
    assert torch.equal(network.get_buffer("0.running_var"), model["0.running_var"])


def test_conjugate_view_is_not_tied_to_its_source(tmp_path: Path) -> None:
    source = torch.tensor([1 + 2j])
    fedledger.save_model({"source": source, "conjugate": source.conj()}, tmp_path / "model")
    assert fedledger.load_arrays(tmp_path / "model")["conjugate"].tolist() == [1 - 2j]
