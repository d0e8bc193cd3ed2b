"""Save the pretrained ResNet-18 with a new classifier: create_model.py FILE."""

import sys

import fedledger
from network import create_network

fedledger.save_model(create_network(is_pretrained=True).state_dict(), sys.argv[1])
