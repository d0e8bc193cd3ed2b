"""Evaluate each global model, then train it for one epoch: train.py [FAULT_FILE].

While FAULT_FILE exists, this trainer shifts the first BatchNorm's mean. Its agent still clips the update to the limit.
"""

import os
import sys
from pathlib import Path

import torch

import fedledger
from network import compute_metrics, create_network, load_images

partition_index = int(os.environ["FEDLEDGER_PARTITION_INDEX"])
images, labels = load_images(is_held_out=False, partition_index=partition_index)
held_out = load_images(is_held_out=True, partition_index=partition_index)
network = create_network()

for task in fedledger.receive_tasks():
    network.load_state_dict(task.get_state_dict())
    metrics = compute_metrics(network, *held_out) if task.metric_names else {}
    learning_rate = task.configuration.get("learning_rate", 5e-4)
    print(f"round {task.round_number}: {task.applied_round_count} applied, {learning_rate=}", flush=True)
    torch.manual_seed(task.seed)
    optimizer = torch.optim.Adam(network.train().parameters(), lr=learning_rate)
    for rows in torch.randperm(len(labels)).chunk(16):
        optimizer.zero_grad()
        torch.autograd.backward(torch.nn.functional.cross_entropy(network(images[rows]), labels[rows]))
        optimizer.step()
    tensors = network.state_dict()
    if len(sys.argv) > 1 and Path(sys.argv[1]).exists():
        # Training uses each batch's own mean, so the other layers cannot adapt to this shift.
        tensors["bn1.running_mean"] += 1000
    task.send(tensors, sample_count=len(labels), metrics=metrics)
