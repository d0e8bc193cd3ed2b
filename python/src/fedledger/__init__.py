"""Train a model through a fedledger workstation agent.

    for task in fedledger.receive_tasks():
        network.load_state_dict(task.get_state_dict())
        train(network, seed=task.seed)
        outcome = task.send(network.state_dict(), sample_count=len(dataset))

The package talks only to the agent on this machine, which verifies the model and masks the update.
"""

from fedledger._format import Array
from fedledger._loop import receive_tasks
from fedledger._model import Tensors, load_arrays, load_state_dict, save_model
from fedledger._random import seed_generators
from fedledger._runner import run_trainer
from fedledger._task import Outcome, Task

__all__ = [
    "Array",
    "Outcome",
    "Task",
    "Tensors",
    "load_arrays",
    "load_state_dict",
    "receive_tasks",
    "run_trainer",
    "save_model",
    "seed_generators",
]
