"""Run an unedited Flower app through a fedledger workstation agent. No Flower server takes part."""

import argparse
import logging
import os
import re
import sys
import tomllib
from collections.abc import Mapping
from pathlib import Path
from typing import Any, TypeAlias

from flwr.app import MessageType

from fedledger import Outcome, Task, run_trainer
from fedledger._flower_app import FlowerClient
from fedledger._flower_messages import Reply, Request
from fedledger._flower_process import AppRunner
from fedledger._flower_records import flatten_config
from fedledger._worker import WorkerExitError

__all__ = ["Adapter", "Config", "FlowerClient", "main"]

Config: TypeAlias = Mapping[str, bool | int | float | str]

_LOGGER = logging.getLogger("fedledger.flower")
_STATE_NAME = "flower-context"
_SETTING_PATTERN = r"""([\w.-]+)=('[^']*'|"(?:\\.|[^"\\])*"|\[[^=]*\]|\S*)(?:\s+|$)"""


class Adapter:
    """Evaluates and trains a Flower client on tasks.

    `client` may be a name MODULE:ATTRIBUTE. As on a SuperNode, each message gets a new process, which imports that
    module. For an object in a global variable, that process runs this script again, if `run_trainer` itself calls
    `run_task`. An instance of a client and any other object keep one process, as with Flower's `start_client`.
    """

    def __init__(
        self,
        client: FlowerClient | str,
        *,
        node_config: Config | None = None,
        run_config: Config | None = None,
        fit_config: Config | None = None,
    ) -> None:
        self._runner = AppRunner(client, sys._getframe(1))
        self._node_config = dict(node_config or {})
        self._run_config = dict(run_config or {})
        self._fit_config = dict(fit_config or {})

    def run_task(self, task: Task) -> Outcome:
        """Evaluate the global model, train it, save `Context.state` and send the result."""
        self._runner.start_task(sys._getframe(1))
        evaluation, state = self._evaluate_model(task, task.load_state(_STATE_NAME))
        reply = self._runner.run_message(task, self._create_request(task, MessageType.TRAIN, state))
        if reply.error is not None:
            raise reply.error
        tensors, sample_count, metrics = reply.result
        if reply.state is not None:
            task.save_state(_STATE_NAME, reply.state)
        if not task._is_last:
            self._runner.prepare_worker()
        outcome = task.send(tensors, sample_count=sample_count, metrics=evaluation)
        _LOGGER.info("round %d: evaluation %s, metrics %s, outcome %s", task.round_number, evaluation, metrics, outcome)
        return outcome

    def _evaluate_model(self, task: Task, state: bytes | None) -> tuple[dict[str, float], bytes | None]:
        """Return the metrics and the new state."""
        if not self._runner.can_evaluate:
            return {}, state
        try:
            reply = self._runner.run_message(task, self._create_request(task, MessageType.EVALUATE, state))
        except WorkerExitError as error:
            reply = Reply(state, error=error)
        if reply.error is not None:
            # Flower evaluates after the first training, so an app may depend on state that does not exist yet.
            message = "round %d: evaluate failed, so the update has no metrics"
            _LOGGER.error(message, task.round_number, exc_info=reply.error)
        return reply.result or {}, reply.state

    def _create_request(self, task: Task, message_type: str, state: bytes | None) -> Request:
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
        run_config = self._run_config | flatten_config(task.configuration)
        return Request(message_type, config, dict(self._node_config), run_config, state)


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
    try:
        adapter = Adapter(
            client_name,
            node_config=partition | dict(arguments.node_config),
            run_config=flatten_config(app_table.get("config", {})) | dict(arguments.run_config),
            fit_config=dict(arguments.fit_config),
        )
    except WorkerExitError as error:
        sys.exit(f"{parser.prog}: {error}")
    run_trainer(adapter.run_task, arguments.directory)


if __name__ == "__main__":
    main()
