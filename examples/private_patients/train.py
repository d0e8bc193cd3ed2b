"""Patient-level differential privacy with Opacus: train.py [--max-epsilon EPSILON].

Opacus samples and clips rows of the dataset, so each row holds all visits of one patient. The privacy parameters are
local and not in the ledger's configuration, because other hospitals must not be able to weaken them.
"""

import argparse
import json
import os

import torch
from opacus import GradSampleModule
from opacus.accountants import RDPAccountant
from opacus.data_loader import DPDataLoader
from opacus.optimizers import DPOptimizer
from torch.utils.data import TensorDataset

import fedledger
from network import create_network, generate_patients

NOISE_MULTIPLIER = 2.0
MAX_GRADIENT_NORM = 1.0
SAMPLE_RATE = 1 / 16
DELTA = 1e-5
# The sample count is public, so it is a constant and not the exact number of patients.
DECLARED_PATIENT_COUNT = 2000
HISTORY_NAME = "privacy-history.json"


def spend_privacy_budget(task: fedledger.Task, step_count: int, max_epsilon: float) -> float:
    """Record `step_count` steps before they run, so that a crash cannot lose them. Return the total epsilon."""
    accountant = RDPAccountant()
    accountant.history = json.loads(task.load_state(HISTORY_NAME) or "[]")
    for _ in range(step_count):
        accountant.step(noise_multiplier=NOISE_MULTIPLIER, sample_rate=SAMPLE_RATE)
    epsilon = float(accountant.get_epsilon(DELTA))
    if epsilon > max_epsilon:
        raise RuntimeError(f"another round would raise epsilon to {epsilon:.2f}, above --max-epsilon {max_epsilon}")
    task.save_state(HISTORY_NAME, json.dumps(accountant.history).encode())
    return epsilon


def run_private_epoch(network: torch.nn.Module, batches: DPDataLoader) -> None:
    private_network = GradSampleModule(network, loss_reduction="sum")
    optimizer = DPOptimizer(
        torch.optim.SGD(network.parameters(), lr=0.5 / (SAMPLE_RATE * DECLARED_PATIENT_COUNT)),
        noise_multiplier=NOISE_MULTIPLIER,
        max_grad_norm=MAX_GRADIENT_NORM,
        expected_batch_size=None,
        loss_reduction="sum",
        secure_mode=True,  # This hardens the Gaussian samples against attacks on their floating-point representation.
    )
    # Both the noise and the choice of patients must be secret, so neither may follow task.seed.
    fedledger.seed_generators()
    for features, labels, is_visit in batches:
        optimizer.zero_grad()
        logits = private_network(features)[..., 0]
        loss = torch.nn.functional.binary_cross_entropy_with_logits(logits, labels, is_visit, reduction="sum")
        torch.autograd.backward(loss)
        optimizer.step()


def train_round(task: fedledger.Task, patients: TensorDataset, max_epsilon: float) -> None:
    batches = DPDataLoader(patients, sample_rate=SAMPLE_RATE)
    epsilon = spend_privacy_budget(task, len(batches), max_epsilon)
    network = create_network()
    network.load_state_dict(task.get_state_dict())
    run_private_epoch(network, batches)
    # Metrics of the patients' data would not be covered by epsilon, so none is sent.
    outcome = task.send(network.state_dict(), sample_count=DECLARED_PATIENT_COUNT)
    print(f"round {task.round_number}: epsilon {epsilon:.2f} at delta {DELTA}, outcome {outcome}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--max-epsilon", type=float, default=3.0, help="the privacy budget of all rounds together")
    arguments = parser.parse_args()
    dataset = generate_patients(DECLARED_PATIENT_COUNT, seed=int(os.environ.get("FEDLEDGER_PARTITION_INDEX", "0")))
    fedledger.run_trainer(lambda task: train_round(task, dataset, arguments.max_epsilon))
