"""Print a trained model's accuracy on the first visits of held-out patients: evaluate.py FILE."""

import json
import sys

import fedledger
from network import create_network, generate_patients

network = create_network()
network.load_state_dict(fedledger.load_state_dict(sys.argv[1]))
features, labels, _ = generate_patients(2000, seed=1_000_000).tensors
is_correct = (network(features[:, 0])[:, 0] > 0) == labels[:, 0]
print(json.dumps({"accuracy": is_correct.double().mean().item()}))
