"""Adds the site's number to each weight. The arguments select the form of the script, and its faults."""

import multiprocessing
import os
import sys
import time
from pathlib import Path

import nvflare.client as flare
from nvflare.client.tracking import SummaryWriter


def train_round():
    received = flare.receive()
    assert flare.receive() is received and flare.is_train() and not flare.is_evaluate()
    site_number = int(flare.get_site_name().removeprefix("site-"))
    with Path(f"{flare.get_site_name()}.log").open("a") as log:
        print(received.current_round, os.getpid(), file=log)
    if "raise" in sys.argv and received.current_round == 1:
        raise ValueError("the scan is unreadable")
    if "hang" in sys.argv and received.current_round == 1:
        time.sleep(3600)
    weight = received.params["weight"]
    metrics = {"level": weight.mean(), "undeclared": "text"}
    SummaryWriter().add_scalar("local_level", weight.mean(), received.current_round)
    step = weight * 0 + site_number
    weight += step  # The base of a difference must not follow this change.
    result = flare.FLModel(
        params={"weight": step if "diff" in sys.argv else weight},
        params_type="DIFF" if "diff" in sys.argv else "FULL",
        metrics=metrics,
        meta={"NUM_STEPS_CURRENT_ROUND": 1000 * site_number},
    )
    flare.send(result)


if "once" in sys.argv:
    multiprocessing.set_start_method("spawn")  # A second run in the same process would fail.
    with flare.init():
        train_round()
    sys.exit(0)
flare.init()
while flare.is_running():
    train_round()
Path(f"{flare.get_site_name()}.ended").touch()
