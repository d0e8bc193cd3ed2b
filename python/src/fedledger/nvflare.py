"""Run an unedited NVFlare Client API script through a fedledger workstation agent. No NVFlare server takes part."""

import argparse
import os
import socket
import sys
from pathlib import Path
from typing import Any

from nvflare.client import FLModel, ParamsType
from nvflare.client.api_spec import CLIENT_API_KEY
from nvflare.client.config import ConfigKey
from nvflare.client.in_process.api import InProcessClientAPI
from nvflare.fuel.data_event.data_bus import DataBus

from fedledger import Task, run_trainer
from fedledger._nvflare_parameters import complete_parameters
from fedledger._script import Script

__all__ = ["main"]


class _ClientAPI(InProcessClientAPI):  # type: ignore[misc]
    """The object behind the functions of `nvflare.client`, for one run of the script."""

    def __init__(self, script: Script, options: argparse.Namespace) -> None:
        exchange = {ConfigKey.TRAIN_TASK_NAME: "train"}
        super().__init__(
            {
                "site_name": options.site_name,
                "job_id": "fedledger",
                ConfigKey.TASK_NAME: "train",
                ConfigKey.TASK_EXCHANGE: exchange,
            }
        )
        self._script = script
        self._options = options
        self._task: Task | None = None
        self._model: FLModel | None = None

    def is_running(self) -> bool:
        return self.receive() is not None

    def receive(self, timeout: float | None = None) -> FLModel | None:
        if self.stop:
            return None
        if self._task is None:
            self._task = self._script.receive_task(timeout)
            self._model = self._task and self._create_model(self._task)
        return self._model

    def send(self, model: FLModel, clear_cache: bool = True) -> None:
        task = self._task
        if task is None:
            raise RuntimeError("send has no round: call receive before each send")
        tensors = complete_parameters(task, model.params, is_difference=model.params_type == ParamsType.DIFF)
        outcome = task.send(tensors, sample_count=self._options.sample_count, metrics=model.metrics)
        print(f"round {task.round_number}: metrics {model.metrics or {}}, outcome {outcome}", flush=True)
        self._task = self._model = None

    def log(self, key: str, value: Any, data_type: Any, **keywords: Any) -> None:
        """Print a value of NVFlare's tracking writers. It describes one site, so it never leaves the workstation."""
        print(f"{key}: {value}")

    def _create_model(self, task: Task) -> FLModel:
        exchange_format = self._options.exchange_format or ("pytorch" if "torch" in sys.modules else "numpy")
        return FLModel(
            params=task.get_state_dict() if exchange_format == "pytorch" else task.get_arrays(),
            current_round=task.applied_round_count,
            total_rounds=task.configuration.get("total_rounds"),
            meta=dict(task.configuration),
        )


def _parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="fedledger-nvflare", description=__doc__)
    parser.add_argument("--directory", help="the agent's directory, unless the agent starts this command")
    parser.add_argument(
        "--sample-count",
        type=int,
        metavar="N",
        help="the number of training samples, which weights the update (default: the workstation's sample_count)",
    )
    partition_index = os.environ.get("FEDLEDGER_PARTITION_INDEX")
    parser.add_argument(
        "--site-name",
        default=f"site-{int(partition_index) + 1}" if partition_index else socket.gethostname(),
        help="the result of get_site_name (default: the host name, or site-1, site-2, ... in the demo)",
    )
    parser.add_argument(
        "--exchange-format",
        choices=("pytorch", "numpy"),
        help="the type of the received tensors (default: pytorch if the script has imported torch)",
    )
    parser.add_argument("script", help="the client script")
    parser.add_argument("arguments", nargs=argparse.REMAINDER, help="the arguments of the script")
    options = parser.parse_args()
    if not Path(options.script).is_file():
        parser.error(f"script is {options.script!r}, expected a Python file")
    if options.sample_count is None and partition_index:
        parser.error("the demo's workstations have no sample_count, so put --sample-count N before the script")
    if options.sample_count is not None and options.sample_count < 1:
        parser.error(f"--sample-count is {options.sample_count}, expected a positive integer")
    return options


def main() -> None:
    """Run the command line."""
    options = _parse_options()

    def install_api(script: Script) -> None:
        DataBus().put_data(CLIENT_API_KEY, _ClientAPI(script, options))

    # The script starts before run_trainer, and may change the current directory.
    script_path = Path(options.script).absolute()
    is_command = options.directory is None and "FEDLEDGER_INPUT" in os.environ
    directory = Path(options.directory or os.environ.get("FEDLEDGER_DIRECTORY", ".")).absolute()
    sys.argv = [options.script, *options.arguments]
    sys.path.insert(0, str(script_path.resolve().parent))
    script = Script(str(script_path), install_api)
    script.start_script()
    run_trainer(script.run_task, None if is_command else directory)
    script.stop_script()


if __name__ == "__main__":
    main()
