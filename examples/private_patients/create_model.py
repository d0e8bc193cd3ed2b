"""Write the first model: create_model.py FILE."""

import sys

import fedledger
from network import create_network

fedledger.save_model(create_network().state_dict(), sys.argv[1])
