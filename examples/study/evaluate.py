"""Load a model with PyTorch and safetensors alone, and print its held-out metrics: evaluate.py FILE."""

import json
import sys

from safetensors.torch import load_file

from network import compute_metrics, create_network, load_images

network = create_network()
network.load_state_dict(load_file(sys.argv[1]))
print(json.dumps(compute_metrics(network, *load_images(is_held_out=True))))
