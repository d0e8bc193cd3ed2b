"""Fine-tune timm's pretrained ResNet-18 on scikit-learn's digits: fine_tune_resnet.py create|train|evaluate [FILE]."""

import json
import os
import sys

import timm
import torch
from sklearn.datasets import load_digits

import fedledger

IMAGE_SIZE = 64
TRAINING_COUNT = 1000


def load_images(partition_index: int | None) -> tuple[torch.Tensor, torch.Tensor]:
    """Return the held-out images for None. Of four partitions, each holds 5/8 of some digits and 1/8 of the others."""
    features, labels = (torch.tensor(array) for array in load_digits(return_X_y=True))
    rows = torch.randperm(len(labels), generator=torch.Generator().manual_seed(0))
    if partition_index is None:
        rows = rows[TRAINING_COUNT:]
    else:
        rows = rows[:TRAINING_COUNT]
        positions = torch.arange(TRAINING_COUNT)
        rows = rows[torch.where(positions % 2 == 0, labels[rows], positions // 2) % 4 == partition_index]
    images = (features[rows].float().reshape(-1, 1, 8, 8) - 5) / 6
    return torch.nn.functional.interpolate(images, IMAGE_SIZE, mode="bilinear").expand(-1, 3, -1, -1), labels[rows]


def train_network(network: torch.nn.Module) -> None:
    images, labels = load_images(int(os.environ["FEDLEDGER_PARTITION_INDEX"]))
    for task in fedledger.receive_tasks():
        network.load_state_dict(task.get_state_dict())
        torch.manual_seed(task.seed)
        optimizer = torch.optim.Adam(network.parameters(), lr=5e-4)
        for rows in torch.randperm(len(labels)).chunk(16):
            optimizer.zero_grad()
            torch.autograd.backward(torch.nn.functional.cross_entropy(network(images[rows]), labels[rows]))
            optimizer.step()
        task.send(network.state_dict(), sample_count=len(labels))


def main() -> None:
    action = sys.argv[1]
    network = timm.create_model("resnet18.a1_in1k", pretrained=action == "create", num_classes=10)
    if action == "create":
        fedledger.save_model(network.state_dict(), sys.argv[2])
    elif action == "train":
        train_network(network)
    else:
        network.load_state_dict(fedledger.load_state_dict(sys.argv[2]))
        images, labels = load_images(None)
        with torch.no_grad():
            is_correct = network.eval()(images).argmax(1) == labels
        print(json.dumps({"accuracy": is_correct.double().mean().item()}))


if __name__ == "__main__":
    main()
