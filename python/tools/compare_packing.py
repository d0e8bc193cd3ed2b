"""Print the held-out accuracy after each round of plain federated averaging and of rounds with `update_bits=15`.

With 4 workstations, the rounds run on a consortium with real agents. With more, they run through the product's encoder
in `encodedaverage`, which `make run-tools` builds, with a smaller network. Both runs see the same batches.
"""

import argparse
import struct
import subprocess
import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import safetensors.torch
import torch

import fedledger
from local_consortium import WORKSTATION_COUNT, run_consortium
from packing_tasks import TASKS

State = dict[str, Any]
TEST_COUNT = 2000


class Study:
    """The workstations of one task, each with its own part of the training set."""

    def __init__(self, task_name: str, workstation_count: int, round_count: int) -> None:
        torch.manual_seed(0)
        self.workstation_count = workstation_count
        self.round_count = round_count
        self.is_small = workstation_count > WORKSTATION_COUNT
        self.task = TASKS[task_name](self.is_small)
        order: Any = torch.randperm(len(self.task.labels))
        self.test_indexes = order[:TEST_COUNT]
        self.partitions = order[TEST_COUNT:].tensor_split(workstation_count)
        network = self.task.network
        frozen_names = {name for name, tensor in network.named_parameters() if not tensor.requires_grad}
        self.state = {name: tensor for name, tensor in network.state_dict().items() if name not in frozen_names}
        self.first_state = {name: tensor.clone() for name, tensor in self.state.items()}

    def load_state(self, state: State) -> None:
        for name, tensor in self.state.items():
            tensor.copy_(state[name])

    def train(self, state: State, round_index: int, workstation: int) -> State:
        """Take one step in a large roster, and up to 8 otherwise. The result is valid until the next call."""
        self.load_state(state)
        torch.manual_seed(round_index * self.workstation_count + workstation)
        # The few samples of a workstation in a large roster give no usable batch statistics.
        network = self.task.network.train(not self.is_small)
        optimizer = self.task.create_optimizer([tensor for tensor in network.parameters() if tensor.requires_grad])
        if not self.is_small:
            # At a constant rate, the accuracy of these runs jumps by points from round to round.
            optimizer.param_groups[0]["lr"] *= 1 - round_index / self.round_count
        indexes = self.partitions[workstation]
        indexes = indexes[torch.randperm(len(indexes))]
        for batch in [indexes[:8]] if self.is_small else indexes.split(32)[:8]:
            optimizer.zero_grad()
            loss = torch.nn.functional.cross_entropy(network(self.task.inputs[batch]), self.task.labels[batch])
            torch.autograd.backward(loss)
            optimizer.step()
        return self.state

    def describe_accuracy(self, state: State) -> str:
        self.load_state(state)
        with torch.no_grad():
            network = self.task.network.eval()
            scores = torch.cat([network(self.task.inputs[batch]) for batch in self.test_indexes.split(100)])
        labels = self.task.labels[self.test_indexes]
        loss = torch.nn.functional.cross_entropy(scores, labels)
        return f"accuracy {100 * (scores.argmax(1) == labels).float().mean():.2f}, loss {loss:.4f}"


def run_plain_rounds(study: Study) -> Iterator[State]:
    state = study.first_state
    for round_index in range(study.round_count):
        sums = {name: torch.zeros_like(tensor) for name, tensor in state.items() if tensor.is_floating_point()}
        for workstation in range(study.workstation_count):
            trained = study.train(state, round_index, workstation)
            for name, total in sums.items():
                total += trained[name] - state[name]
        state = state | {name: state[name] + total / study.workstation_count for name, total in sums.items()}
        yield state


def run_encoded_rounds(study: Study, update_bits: int) -> Iterator[State]:
    command = ["encodedaverage", str(study.workstation_count), str(update_bits)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:

        def write_frame(state: State) -> None:
            assert process.stdin
            file = safetensors.torch.save(state)
            process.stdin.writelines([struct.pack("<q", len(file)), file])
            process.stdin.flush()

        def read_frame() -> bytes:
            assert process.stdout
            return process.stdout.read(*struct.unpack("<q", process.stdout.read(8)))

        state = study.first_state
        write_frame(state)
        for round_index in range(study.round_count):
            while not (file := read_frame()):
                for workstation in range(study.workstation_count):
                    write_frame(study.train(state, round_index, workstation))
            state = safetensors.torch.load(file)
            yield state
        read_frame()


def run_agent_rounds(study: Study, update_bits: int) -> Iterator[State]:
    round_count = study.round_count
    with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor(WORKSTATION_COUNT) as pool:
        model_path = Path(directory, "model.safetensors")
        fedledger.save_model(study.first_state, model_path)
        # Each input is the result of the last applied round. A repeated round offers no task, and needs a spare one.
        with run_consortium(model_path, f"--rounds={round_count + 3}", f"--set=update_bits={update_bits}") as paths:
            for round_index, tasks in enumerate(zip(*map(fedledger.receive_tasks, paths), strict=True)):
                state = tasks[0].get_state_dict()
                if 0 < round_index <= round_count:
                    yield state
                futures = []
                for workstation, task in enumerate(tasks):
                    trained = study.train(state, round_index, workstation) if round_index < round_count else state
                    copy = {name: tensor.clone() for name, tensor in trained.items()}
                    futures.append(pool.submit(task.send, copy, sample_count=1))
                for future in futures:
                    future.result()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("task", choices=TASKS)
    parser.add_argument("--workstations", type=int, default=WORKSTATION_COUNT)
    parser.add_argument("--rounds", type=int, default=8)
    parser.add_argument("--update-bits", type=int, nargs="+", default=[0, 15], help="0 stands for plain averaging")
    arguments = parser.parse_args()
    study = Study(arguments.task, arguments.workstations, arguments.rounds)
    run_rounds = run_encoded_rounds if study.is_small else run_agent_rounds
    for bits in arguments.update_bits:
        states = run_rounds(study, bits) if bits else run_plain_rounds(study)
        name = f"{bits} bits" if bits else "plain"
        for number, state in enumerate(states, 1):
            print(f"{name}, round {number}: {study.describe_accuracy(state)}", flush=True)


if __name__ == "__main__":
    main()
