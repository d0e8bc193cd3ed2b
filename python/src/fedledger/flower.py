"""Run an unedited Flower app through a fedledger workstation agent. No Flower server takes part."""

import argparse
import logging
import os
import re
import sys
import time
import tomllib
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any, TypeAlias

from flwr.app import DEFAULT_TTL, Array, ArrayRecord, Context, Message, MessageType, Metadata, RecordDict
from flwr.client import Client, NumPyClient

from fedledger import Outcome, Task, run_trainer, seed_generators
from fedledger._flower_app import FlowerClient, can_evaluate, create_app, has_client_fn
from fedledger._flower_records import (
    decode_state,
    encode_client_config,
    encode_message_config,
    encode_state,
    flatten_config,
    read_evaluate_reply,
    read_train_reply,
)
from fedledger._flower_seeds import import_with_seeds, save_seeds
from fedledger._flower_ties import TieKeeper

__all__ = ["Adapter", "Config", "FlowerClient", "main"]

Config: TypeAlias = Mapping[str, bool | int | float | str]

_LOGGER = logging.getLogger("fedledger.flower")
_STATE_NAME = "flower-context"
_SETTING_PATTERN = r"""([\w.-]+)=('[^']*'|"(?:\\.|[^"\\])*"|\[[^=]*\]|\S*)(?:\s+|$)"""


class Adapter:
    """Evaluates and trains a Flower client on tasks."""

    def __init__(
        self,
        client: FlowerClient,
        *,
        node_config: Config | None = None,
        run_config: Config | None = None,
        fit_config: Config | None = None,
        restore_seeds: Callable[[], None] | None = None,
    ) -> None:
        self._ties = TieKeeper()
        # An instance lasts for all rounds in Flower too, so a restored seed would repeat its minibatches.
        restore_seeds = (lambda: None) if isinstance(client, NumPyClient | Client) else restore_seeds or save_seeds()
        self._app = create_app(client, self._ties.inspect_reply, restore_seeds)
        self._node_config = dict(node_config or {})
        self._run_config = dict(run_config or {})
        self._fit_config = dict(fit_config or {})

    def run_task(self, task: Task) -> Outcome:
        """Evaluate the global model, train it, save `Context.state` and send the result."""
        saved_state = task.load_state(_STATE_NAME)
        context = Context(
            run_id=0,
            node_id=0,
            node_config=dict(self._node_config),
            state=RecordDict() if saved_state is None else decode_state(saved_state),
            run_config=self._run_config | flatten_config(task.configuration),
        )
        evaluation = self._evaluate_model(task, context)
        self._ties.start_task(task)
        reply = self._call_app(task, context, MessageType.TRAIN)
        self._ties.restore_ties(reply)
        tensors, sample_count, metrics = read_train_reply(reply)
        if context.state or saved_state is not None:
            task.save_state(_STATE_NAME, encode_state(context.state))
        outcome = task.send(tensors, sample_count=sample_count, metrics=evaluation)
        _LOGGER.info("round %d: evaluation %s, metrics %s, outcome %s", task.round_number, evaluation, metrics, outcome)
        return outcome

    def _evaluate_model(self, task: Task, context: Context) -> dict[str, float]:
        if not can_evaluate(self._app):
            return {}
        try:
            return read_evaluate_reply(self._call_app(task, context, MessageType.EVALUATE))
        except Exception:
            # Flower evaluates after the first training, so an app may depend on state that does not exist yet.
            _LOGGER.exception("round %d: evaluate failed, so the update has no metrics", task.round_number)
            return {}

    def _call_app(self, task: Task, context: Context, message_type: str) -> RecordDict:
        seed_generators()
        try:
            reply = self._app(self._create_message(task, message_type), context)
        except KeyError as error:
            error.add_note(
                f"if the app's server would send {error}, set it with `fedledger governance propose configuration "
                "KEY=VALUE` or --fit-config"
            )
            raise
        if reply.has_error():
            raise RuntimeError(f"the client failed in round {task.round_number}: {reply.error.reason}")
        return reply.content

    def _create_message(self, task: Task, message_type: str) -> Message:
        arrays = ArrayRecord({name: Array(array) for name, array in task.get_arrays().items()})
        server_round = task.applied_round_count + 1  # The ledger's number counts the rounds of other studies too.
        config: dict[str, Any] = {
            "seed": task.seed,
            **self._run_config,
            "server_round": server_round,
            "server-round": server_round,
            "applied-rounds": task.applied_round_count,
            "model-digest": task.model_digest,
            "deadline": task.deadline,
            **self._fit_config,
            **flatten_config(task.configuration),
        }
        # Flower's mods require exactly one ArrayRecord, so a message cannot have the keys of both client APIs.
        prefix = "fitins" if message_type == MessageType.TRAIN else "evaluateins"
        keys = (f"{prefix}.parameters", f"{prefix}.config") if has_client_fn(self._app) else ("arrays", "config")
        encode_config = encode_client_config if has_client_fn(self._app) else encode_message_config
        content = RecordDict({keys[0]: arrays, keys[1]: encode_config(config)})
        metadata = Metadata(
            run_id=0,
            message_id=f"{message_type}-{task.round_number}",
            src_node_id=0,
            dst_node_id=0,
            reply_to_message_id="",
            group_id=str(server_round),
            created_at=time.time(),
            ttl=DEFAULT_TTL,
            message_type=message_type,
        )
        return Message(content=content, metadata=metadata)  # type: ignore[call-overload,no-any-return,unused-ignore]


def _load_app_table(project_path: Path) -> Any:
    project = tomllib.loads(project_path.read_text("utf-8")) if project_path.exists() else {}
    return project.get("tool", {}).get("flwr", {}).get("app", {})


def _parse_value(text: str) -> Any:
    try:
        # Inside brackets, text with a TOML comment does not parse, and so stays whole.
        ((value,),) = tomllib.loads(f"value = [{text}]").values()
    except ValueError:
        return text
    return value


def _parse_settings(text: str) -> list[tuple[str, Any]]:
    """Parse one KEY=VALUE, or several that are separated by spaces, as `flwr run` takes them."""
    key, separator, value = text.partition("=")
    if not separator:
        raise argparse.ArgumentTypeError(f"{text!r} is not of the form KEY=VALUE")
    if _parse_value(value) != value or not re.search(r"\s[\w.-]+\s*=", value):
        return [(key.strip(), _parse_value(value))]
    pairs = re.findall(_SETTING_PATTERN, text)
    if re.sub(_SETTING_PATTERN, "", text).strip() or any(value.endswith(",") for _, value in pairs):
        raise argparse.ArgumentTypeError(f"{text!r} is ambiguous; quote each value that has a space or a comma")
    return [(key, _parse_value(value)) for key, value in pairs]


def main() -> None:
    """Run the command line."""
    parser = argparse.ArgumentParser(prog="fedledger-flower", description=__doc__)
    parser.add_argument(
        "client",
        nargs="?",
        metavar="MODULE:ATTRIBUTE",
        help="a ClientApp, client_fn or NumPyClient instance; by default the clientapp of pyproject.toml",
    )
    parser.add_argument("--app-directory", default=".", help="the directory of MODULE and pyproject.toml")
    parser.add_argument("--directory", help="the agent's directory, unless the agent starts this command")
    for flag, target in (
        ("node", "context.node_config"),
        ("run", "context.run_config"),
        ("fit", "each round's config"),
    ):
        parser.add_argument(
            f"--{flag}-config",
            action="extend",
            default=[],
            type=_parse_settings,
            metavar="KEY=VALUE",
            help=f"entries of {target}, separated by spaces; VALUE is TOML or plain text",
        )
    arguments = parser.parse_args()
    project_path = Path(arguments.app_directory, "pyproject.toml")
    try:
        app_table = _load_app_table(project_path)
    except (OSError, ValueError) as error:
        parser.error(f"{project_path}: {error}")
    client_name = arguments.client or app_table.get("components", {}).get("clientapp")
    if not client_name:
        parser.error(f"expected MODULE:ATTRIBUTE, or tool.flwr.app.components.clientapp in {project_path}")
    _LOGGER.addHandler(logging.StreamHandler(sys.stdout))
    _LOGGER.setLevel(logging.INFO)
    _LOGGER.propagate = False
    # `fedledger demo` sets these variables, and Flower's simulations use these keys.
    variables = {"partition-id": "FEDLEDGER_PARTITION_INDEX", "num-partitions": "FEDLEDGER_PARTITION_COUNT"}
    partition = {key: int(os.environ[variable]) for key, variable in variables.items() if variable in os.environ}
    sys.path.insert(0, str(project_path.parent.absolute()))
    # Flower imports the app in a new process for each message, so a seed at the top of its module applies to each.
    client, restore_seeds = import_with_seeds(client_name)
    adapter = Adapter(
        client,
        node_config=partition | dict(arguments.node_config),
        run_config=flatten_config(app_table.get("config", {})) | dict(arguments.run_config),
        fit_config=dict(arguments.fit_config),
        restore_seeds=restore_seeds,
    )
    run_trainer(adapter.run_task, arguments.directory)


if __name__ == "__main__":
    main()
