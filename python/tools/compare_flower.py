"""Run one round of Flower's SecAgg+ and of fedledger on the same updates, check both sums, and print their costs.

Flower's own SecAggPlusWorkflow and secaggplus_mod do its work. Its clients run in a pool with one process for each
core, and messages pass through pipes instead of gRPC and TLS. fedledger-bench runs a validator process for each
hospital, with TLS and disks. Both sides get the same dropouts and about the same number of neighbors.
"""

import argparse
import json
import logging
import math
import os
import pickle
import subprocess
import tempfile
import time
from collections.abc import Iterable
from concurrent.futures import Executor, ProcessPoolExecutor
from dataclasses import dataclass
from importlib.metadata import version
from pathlib import Path
from typing import Any, cast

import numpy as np
from flwr.app import ArrayRecord, ConfigRecord, Context, Message, RecordDict
from flwr.client import Client, NumPyClient
from flwr.client.mod import secaggplus_mod
from flwr.clientapp import ClientApp
from flwr.common import bytes_to_ndarray
from flwr.common.secure_aggregation.secaggplus_constants import RECORD_KEY_CONFIGS, Key, Stage
from flwr.server import LegacyContext
from flwr.server.compat.grid_client_proxy import GridClientProxy
from flwr.server.strategy import FedAvg
from flwr.server.workflow import SecAggPlusWorkflow
from flwr.server.workflow.constant import MAIN_CONFIGS_RECORD, MAIN_PARAMS_RECORD
from flwr.server.workflow.constant import Key as WorkflowKey
from flwr.supercore.task_identity import TaskIdentity

from fedledger import Array

SEED = 1
SAMPLE_COUNT = 1250
# Updates are integers in [-1024, 1023]. With this range Flower's quantization step is 1, so its sum is exact too.
CLIPPING_RANGE = 1024
MIN_NEIGHBOR_COUNT = 48
ROW_FORMAT = "{:<22}  {:>8}  {:>11}  {:>16}  {}"


def generate_update(workstation: int, parameter_count: int, value_bits: int) -> Array:
    """Return the update of round 1 in a scenario with SEED, as in internal/testing/bench/scenario/workload.go."""
    key = SEED
    for value in (1, workstation):
        key = (key + 0x9E3779B97F4A7C15 + value) % 2**64
        key = (key ^ key >> 30) * 0xBF58476D1CE4E5B9 % 2**64
        key = (key ^ key >> 27) * 0x94D049BB133111EB % 2**64
        key ^= key >> 31
    words = np.uint32(key % 2**32) + np.uint32(key >> 32 | 1) * np.arange(parameter_count, dtype=np.uint32)
    update: Array = ((words ^ words >> 15) * np.uint32(0x2C1B3C6D)).view(np.int32) >> (32 - value_bits)
    return update


class WorkloadClient(NumPyClient):  # type: ignore[misc,unused-ignore]
    def __init__(self, workstation: int) -> None:
        self.workstation = workstation

    def fit(self, parameters: Any, config: Any) -> Any:
        update = generate_update(self.workstation, config["parameter_count"], config["value_bits"])
        return [update.astype(np.float32)], SAMPLE_COUNT, {}


def create_client(context: Context) -> Client:
    return WorkloadClient(context.node_id - 1).to_client()


def create_context(node_id: int) -> Context:
    return Context(run_id=1, node_id=node_id, node_config={}, state=RecordDict(), run_config={})


def run_client(request: bytes) -> tuple[Message, Context]:
    message, context = pickle.loads(request)
    return ClientApp(create_client, mods=[secaggplus_mod])(message, context), context


@dataclass
class PoolGrid:
    """The part of Flower's Grid that its workflow uses. Dropouts share their keys and never upload."""

    pool: Executor
    contexts: dict[int, Context]
    survivors: set[int]

    def send_and_receive(self, messages: Iterable[Message], *, timeout: float | None = None) -> list[Message]:
        requests = [
            pickle.dumps((message, self.contexts[message.metadata.dst_node_id]))
            for message in messages
            if message.metadata.dst_node_id - 1 in self.survivors
            or message.content.config_records[RECORD_KEY_CONFIGS][Key.STAGE] != Stage.COLLECT_MASKED_VECTORS
        ]
        replies = []
        for reply, context in self.pool.map(run_client, requests):
            self.contexts[context.node_id] = context
            replies.append(reply)
        return replies


def set_task_identity() -> None:
    TaskIdentity.run_id = TaskIdentity.node_id = TaskIdentity.task_id = 1


def run_flower(arguments: argparse.Namespace, survivors: set[int], value_bits: int) -> tuple[Array, list[float]]:
    """Return the sum, and the round's time, total CPU time and the server's CPU time."""
    count, peer_count = arguments.hospitals * arguments.workstations, arguments.hospitals - 1
    neighbor_count = peer_count * min(arguments.workstations, math.ceil(MIN_NEIGHBOR_COUNT / peer_count))
    share_count = neighbor_count - neighbor_count % 2 + 1  # Flower needs an even number of neighbors.
    # Both systems open a secret with just over a third of its shares.
    workflow = SecAggPlusWorkflow(
        share_count,
        share_count // 3 + 1,
        max_weight=float(SAMPLE_COUNT),
        clipping_range=float(CLIPPING_RANGE),
        quantization_range=2 * CLIPPING_RANGE,
    )
    strategy = FedAvg(on_fit_config_fn=lambda _: {"parameter_count": arguments.parameters, "value_bits": value_bits})
    context = LegacyContext(create_context(0), strategy=strategy)
    context.state[MAIN_CONFIGS_RECORD] = ConfigRecord({WorkflowKey.CURRENT_ROUND: 1})
    context.state[MAIN_PARAMS_RECORD] = ArrayRecord([np.zeros(1)])  # Neither side's time has a model download.
    set_task_identity()
    start = os.times()
    with ProcessPoolExecutor(len(os.sched_getaffinity(0)), initializer=set_task_identity) as pool:
        grid = cast(Any, PoolGrid(pool, {node: create_context(node) for node in range(1, count + 1)}, survivors))
        for node in grid.contexts:
            context.client_manager.register(GridClientProxy(node, grid, 1))
        started_at = time.perf_counter()
        workflow(grid, context)
        seconds = time.perf_counter() - started_at
    cpu_seconds = np.subtract(os.times(), start)
    (mean,) = (array.data for array in context.state.array_records[MAIN_PARAMS_RECORD].values())
    return np.rint(bytes_to_ndarray(mean) * len(survivors)), [seconds, cpu_seconds[:4].sum(), cpu_seconds[:2].sum()]


def run_fedledger(arguments: argparse.Namespace, directory: Path) -> tuple[Array, list[float], set[int], int]:
    """Return the sum, the figures of `run_flower` for the busiest validator, the survivors and `value_bits`."""
    scenario = {
        "name": "compare-flower",
        "seed": SEED,
        "hospitals": [arguments.workstations] * arguments.hospitals,
        "parameters": arguments.parameters,
        "rounds": 1,
        "check_in_timeout_s": 600,
        "submit_timeout_s": arguments.submit_timeout,
        "arrival": {"distribution": "burst", "spread_s": 0},
        "workstation_faults": [{"kind": "drop_after_masking", "fraction": 0.05}],
        "validator_faults": [],
        "expect": {"outcomes": ["published"]},
    }
    scenario_path, output = directory / "scenario.json", directory / "output"
    scenario_path.write_text(json.dumps(scenario))
    subprocess.run(["fedledger-bench", "run", scenario_path, "--output", output], check=True, stdout=subprocess.DEVNULL)
    report = json.loads((output / "report.json").read_text())
    (figures,) = report["rounds"]
    history = map(json.loads, (output / "history.jsonl").read_text().splitlines())
    return (
        np.fromfile(output / "validators/0/aggregate-1.bin", "<i4"),
        [figures["round_s"], figures["total_cpu_s"], figures["max_validator_cpu_s"]],
        {line["workstation"] for line in history if line["outcome"] == "finalized"},
        report["value_bits"],
    )


def print_result(name: str, actual_sum: Array, expected_sum: Array, seconds: list[float]) -> None:
    np.testing.assert_array_equal(actual_sum, expected_sum, err_msg=f"the sum of {name} is wrong")
    print(ROW_FORMAT.format(name, *(f"{value:.2f}" for value in seconds), "exact"), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hospitals", type=int, default=10)
    parser.add_argument("--workstations", type=int, default=20, help="in each hospital")
    parser.add_argument("--parameters", type=int, default=500_000)
    parser.add_argument("--submit-timeout", type=float, default=20, help="seconds; the idle wait is not counted")
    arguments = parser.parse_args()
    logging.getLogger("flwr").setLevel(logging.ERROR)
    with tempfile.TemporaryDirectory() as directory:
        ledger_sum, ledger_seconds, survivors, value_bits = run_fedledger(arguments, Path(directory))
    expected_sum = np.zeros(arguments.parameters, np.int64)
    for workstation in survivors:
        expected_sum += generate_update(workstation, arguments.parameters, value_bits)
    print(f"{vars(arguments)}: {len(survivors)} survivors, {len(os.sched_getaffinity(0))} cores")
    print(ROW_FORMAT.format("system", "round_s", "total_cpu_s", "max_server_cpu_s", "sum"))
    print_result("fedledger", ledger_sum, expected_sum, ledger_seconds)
    flower_sum, flower_seconds = run_flower(arguments, survivors, value_bits)
    print_result(f"Flower {version('flwr')} SecAgg+", flower_sum, expected_sum, flower_seconds)


if __name__ == "__main__":
    main()
