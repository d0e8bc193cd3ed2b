"""Run an unedited Flower client through a fedledger workstation agent: `fedledger-flower MODULE:ATTRIBUTE`.

No Flower server takes part. The client's metrics go to this process's log and nowhere else.
"""

import argparse
import logging
import os
import pkgutil
import random
import sys
import time
import tomllib
from collections.abc import Callable, Mapping
from typing import Any, TypeAlias

import numpy as np
from flwr.app import (
    DEFAULT_TTL,
    Array,
    ArrayRecord,
    ConfigRecord,
    Context,
    Message,
    MessageType,
    Metadata,
    RecordDict,
)
from flwr.client import Client, NumPyClient
from flwr.clientapp import ClientApp
from flwr.common import Code, bytes_to_ndarray

from fedledger import Outcome, Task, Tensors, receive_tasks

FlowerClient: TypeAlias = ClientApp | NumPyClient | Client | Callable[[Context], Client]
Config: TypeAlias = Mapping[str, bool | int | float | str]

_logger = logging.getLogger(__name__)


class Adapter:
    """Trains a Flower client on tasks. `Context.state` lasts as long as this object."""

    def __init__(
        self,
        client: FlowerClient,
        *,
        node_config: Config | None = None,
        run_config: Config | None = None,
        fit_config: Config | None = None,
    ) -> None:
        self._app = _create_app(client)
        self._fit_config = dict(fit_config or {})
        self._context = Context(
            run_id=0,
            node_id=0,
            node_config=dict(node_config or {}),
            state=RecordDict(),
            run_config=dict(run_config or {}),
        )

    def run_task(self, task: Task) -> Outcome:
        """Seed the global generators of Python, NumPy and PyTorch, train, and send the result."""
        random.seed(task.seed)
        np.random.seed(task.seed)
        if "torch" in sys.modules:
            sys.modules["torch"].manual_seed(task.seed)
        reply = self._app(self._create_message(task), self._context)
        if reply.has_error():
            raise RuntimeError(f"the client failed in round {task.round_number}: {reply.error.reason}")
        read_reply = _read_fit_reply if "fitres.parameters" in reply.content else _read_train_reply
        tensors, sample_count, metrics = read_reply(reply.content)
        outcome = task.send(tensors, sample_count=sample_count)
        _logger.info("round %d: metrics %s, outcome %s", task.round_number, metrics, outcome)
        return outcome

    def _create_message(self, task: Task) -> Message:
        arrays = ArrayRecord({name: Array(array) for name, array in task.get_arrays().items()})
        number = task.round_number
        config = ConfigRecord(
            {"server_round": number, "server-round": number, "seed": task.seed, "deadline": task.deadline}
        )
        config.update(self._fit_config)
        # Flower's mods require exactly one ArrayRecord, and only a private attribute tells client_fn from @app.train().
        keys = ("arrays", "config") if self._app._call is None else ("fitins.parameters", "fitins.config")
        content = RecordDict({keys[0]: arrays, keys[1]: config})
        metadata = Metadata(
            run_id=0,
            message_id=str(number),
            src_node_id=0,
            dst_node_id=0,
            reply_to_message_id="",
            group_id=str(number),
            created_at=time.time(),
            ttl=DEFAULT_TTL,
            message_type=MessageType.TRAIN,
        )
        return Message(content=content, metadata=metadata)  # type: ignore[call-overload,no-any-return,unused-ignore]


def _create_app(client: FlowerClient) -> ClientApp:
    if isinstance(client, ClientApp):
        return client
    if isinstance(client, NumPyClient | Client):

        def get_client(context: Context) -> Client:
            return client.to_client()

        return ClientApp(get_client)
    if isinstance(client, type) or not callable(client):
        raise TypeError(f"the client is {client!r}, expected a ClientApp, a client_fn or an instance of NumPyClient")
    return ClientApp(client)


def _read_fit_reply(content: RecordDict) -> tuple[Tensors, Any, dict[str, Any]]:
    status = content.config_records["fitres.status"]
    if status["code"] != Code.OK.value:
        raise RuntimeError(f"the client's fit failed: {status['message']!r}")
    return (
        [bytes_to_ndarray(array.data) for array in content.array_records["fitres.parameters"].values()],
        content.metric_records["fitres.num_examples"]["num_examples"],
        dict(content.config_records["fitres.metrics"]),
    )


def _read_train_reply(content: RecordDict) -> tuple[Tensors, Any, dict[str, Any]]:
    metrics = {key: value for record in content.metric_records.values() for key, value in record.items()}
    if len(content.array_records) != 1 or "num-examples" not in metrics:
        raise ValueError(
            f"the reply has ArrayRecords {list(content.array_records)} and metrics {list(metrics)}, "
            "expected one ArrayRecord and the metric 'num-examples'"
        )
    (record,) = content.array_records.values()
    arrays = {name: array.numpy() for name, array in record.items()}
    # ArrayRecord numbers the elements of a list, whatever their names in the model.
    is_positional = list(arrays) == [str(index) for index in range(len(arrays))]
    return list(arrays.values()) if is_positional else arrays, metrics["num-examples"], metrics


def _parse_setting(text: str) -> tuple[str, Any]:
    key, separator, value = text.partition("=")
    if not separator:
        raise argparse.ArgumentTypeError(f"{text!r} is not of the form KEY=VALUE")
    try:
        return key, tomllib.loads(f"value = {value}")["value"]
    except tomllib.TOMLDecodeError:
        return key, value


def main() -> None:
    """Run the command line."""
    parser = argparse.ArgumentParser(prog="fedledger-flower", description=__doc__)
    parser.add_argument("client", metavar="MODULE:ATTRIBUTE", help="a ClientApp, client_fn or NumPyClient instance")
    parser.add_argument("--app-directory", default=".", help="the directory from which to import MODULE")
    parser.add_argument("--directory", help="the agent's directory, unless the agent starts this command")
    for flag, target in (
        ("node", "context.node_config"),
        ("run", "context.run_config"),
        ("fit", "each round's config"),
    ):
        parser.add_argument(
            f"--{flag}-config",
            action="append",
            default=[],
            type=_parse_setting,
            metavar="KEY=VALUE",
            help=f"an entry of {target}; VALUE is TOML or plain text",
        )
    arguments = parser.parse_args()
    _logger.addHandler(logging.StreamHandler(sys.stdout))
    _logger.setLevel(logging.INFO)
    _logger.propagate = False
    # `fedledger demo` sets these variables, and Flower's simulations use these keys.
    variables = {"partition-id": "FEDLEDGER_PARTITION_INDEX", "num-partitions": "FEDLEDGER_PARTITION_COUNT"}
    partition = {key: int(os.environ[variable]) for key, variable in variables.items() if variable in os.environ}
    sys.path.insert(0, arguments.app_directory)
    adapter = Adapter(
        pkgutil.resolve_name(arguments.client),
        node_config=partition | dict(arguments.node_config),
        run_config=dict(arguments.run_config),
        fit_config=dict(arguments.fit_config),
    )
    for task in receive_tasks(arguments.directory):
        adapter.run_task(task)


if __name__ == "__main__":
    main()
