"""Trains the bundle in the directory sys.argv[1] with MonaiAlgo, which returns differences. It also fits y = 2x."""

import sys

import nvflare.client as flare
import torch

# MONAI 1.6 decorates two networks, which this script does not use, with a function that PyTorch 2.16 has removed.
torch.jit.interface = lambda definition: definition

from monai.fl.client import MonaiAlgo  # noqa: E402
from monai.fl.utils.exchange_object import ExchangeObject  # noqa: E402

algorithm = MonaiAlgo(sys.argv[1], config_evaluate_filename=None, send_weight_diff=True)
flare.init()
algorithm.initialize({"CLIENT_NAME": flare.get_site_name()})
while flare.is_running():
    weights = flare.receive().params
    loss = (weights["layer.weight"].item() - 2) ** 2
    algorithm.train(ExchangeObject(weights=weights))
    flare.send(flare.FLModel(flare.ParamsType.DIFF, algorithm.get_weights().weights, metrics={"loss": loss}))
algorithm.finalize()
