"""Runs scripts of the real NVFlare, Lightning and MONAI packages on running consortiums."""

import json
import os
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import pytest
import safetensors.numpy

import fedledger
from fedledger._nvflare_parameters import complete_parameters
from file_task import create_task
from founded_consortium import found_consortium, start_process

SCRIPTS = Path(__file__).with_name("scripts")
NUMPY_SCRIPT = str(SCRIPTS / "numpy_client.py")
MODEL = {"weight": np.zeros(3, np.float32), "omitted": np.ones(2, np.float32), "counter": np.array(7)}


def read_json(*arguments):
    return json.loads(subprocess.check_output(["fedledger", *map(str, arguments), "--json"]))


def train_on_sockets(commands, model, round_count, *settings):
    """Return the final model, the published metrics and the records of each workstation."""
    fedledger.save_model(model, "model")
    with found_consortium(Path("model").absolute(), len(commands), "norm_limit=16", *settings) as directories:
        with ExitStack() as stack:
            processes = []
            for index, (directory, command) in enumerate(zip(directories, commands, strict=True)):
                flag = f"--directory={directory}"
                for arguments in (
                    ["fedledger-nvflare", flag, f"--site-name=site-{index + 1}", *command],
                    ["fedledger", "workstation", "run", flag, f"--last-round={round_count}"],
                ):
                    processes.append(stack.enter_context(start_process(*arguments)))
            assert [process.wait(240) for process in processes] == [0] * len(processes)
        validator = directories[0].parent / "h0"
        read_json("model", "export", "trained", "--directory", validator)
        metrics = [row["metrics"] for row in read_json("model", "history", "--directory", validator)["evaluations"]]
        records = [
            [json.loads(path.read_text()) for path in sorted(directory.glob("rounds/*.json"))]
            for directory in directories
        ]
    return fedledger.load_arrays("trained"), metrics, records


def read_runs(site_number):
    """Return current_round and the process ID of each run of a site."""
    lines = Path(f"site-{site_number}.log").read_text().splitlines()
    return [tuple(map(int, line.split())) for line in lines]


def test_full_and_difference_in_looping_and_single_round_scripts():
    commands = [
        ["--sample-count=2", NUMPY_SCRIPT],
        ["--sample-count=4", NUMPY_SCRIPT, "diff"],
        ["--sample-count=4", NUMPY_SCRIPT, "once"],
        [NUMPY_SCRIPT, "once", "diff"],  # Its config.toml has 10.
    ]
    model, metrics, records = train_on_sockets(commands, MODEL, 3, "metrics=level:0:20")
    assert [[record["receipt"]["sample_count"] for record in site][1:] for site in records] == [
        [count] * 2 for count in (2, 4, 4, 10)
    ]
    # The first check-in precedes the trainer's report, so it has the 10 of each config.toml.
    steps = [2.5, 3.1, 3.1]
    assert model["weight"] == pytest.approx([sum(steps)] * 3, abs=1e-4)
    assert model["omitted"].tolist() == [1, 1] and model["counter"] == 7
    assert metrics == [{"level": pytest.approx(sum(steps[:index]), abs=0.02)} for index in range(3)]
    for site_number in range(1, 5):
        assert [current_round for current_round, _ in read_runs(site_number)] == [0, 1, 2]
    assert sorted(path.name for path in Path().glob("*.ended")) == ["site-1.ended", "site-2.ended"]


def test_exception_costs_one_round_and_a_hung_script_is_restarted():
    commands = [[NUMPY_SCRIPT, "raise"], [NUMPY_SCRIPT, "hang"], *[[NUMPY_SCRIPT]] * 6]
    _, _, records = train_on_sockets(commands, MODEL, 4, "submit_timeout=8s")
    assert [record["outcome"] for record in records[0]] == ["finalized", "trainer_failed", "finalized", "finalized"]
    assert "the scan is unreadable" in records[0][1]["reason"]
    assert records[1][1]["outcome"] == "late" and records[1][-1]["outcome"] == "finalized"


def test_lightning_and_monai_train_one_model():
    lightning = [str(SCRIPTS / "lightning_client.py")]
    monai = [str(SCRIPTS / "monai_client.py"), str(SCRIPTS / "bundle")]
    initial = {"layer.weight": np.zeros((1, 1), np.float32)}
    model, metrics, records = train_on_sockets([lightning, monai] * 2, initial, 3, "metrics=loss:5:0")
    assert [[record["outcome"] for record in site] for site in records] == [["finalized"] * 3] * 4
    assert model["layer.weight"].item() == pytest.approx(1.75, abs=1e-4)
    assert metrics == [{"loss": pytest.approx(loss, abs=0.01)} for loss in (4, 1, 0.25)]


def test_script_as_command_of_the_demo():
    fedledger.save_model(MODEL, "model")
    command = ["fedledger-nvflare", "--sample-count=5", NUMPY_SCRIPT, "diff"]
    flags = ["--model=model", "--output=trained", "--rounds=2", "--set=norm_limit=16"]
    assert "4 updates from 20 samples" in subprocess.check_output(
        ["fedledger", "demo", *flags, "--", *command], text=True
    )
    assert fedledger.load_arrays("trained")["weight"] == pytest.approx([5] * 3, abs=1e-4)


def run_command(source, *flags, model=MODEL, **variables):
    """Run a script with `source` as the agent would."""
    fedledger.save_model(model, "model")
    Path("client.py").write_text("import numpy, nvflare.client as flare\nflare.init()\n" + source)
    variables |= {"ROUND": "1", "DEADLINE": "0", "SEED": "1", "INPUT": "model", "OUTPUT": "trained"}
    environment = os.environ | {f"FEDLEDGER_{name}": value for name, value in variables.items()}
    command = ["fedledger-nvflare", *flags, "client.py"]
    return subprocess.run(command, env=environment, capture_output=True, text=True, timeout=120)


@pytest.mark.parametrize(
    ("source", "expected"),
    [
        ("", "ended without receiving a model"),
        ("flare.receive()", "ended without sending a model in round 1"),
        ("flare.send(flare.FLModel(params={}))", "call receive before each send"),
        ("flare.receive(); flare.send(flare.FLModel(metrics={'loss': 1}))", "FLModel.params is NoneType"),
        ("flare.receive(); raise SystemExit('no scans')", "no scans"),
    ],
)
def test_failure_names_its_cause(source, expected):
    result = run_command(source)
    assert result.returncode == 1 and expected in result.stderr.splitlines()[-1]
    assert not Path("trained").exists()


@pytest.mark.parametrize(
    "body", ["flare.send(flare.FLModel(params=flare.receive().params))", "flare.send(flare.receive()); 1 / 0"]
)
def test_failure_after_send_does_not_discard_the_update(body):
    result = run_command(f"for _ in range(10):\n    {body}")
    assert result.returncode == 0 and Path("trained").exists()
    assert ("Traceback" in result.stderr) == ("1 / 0" in body)


def test_each_run_after_a_failure_has_a_new_process_image():
    Path("client.py").write_text("""import concurrent.futures, multiprocessing, pathlib, threading, time
import nvflare.client as flare
multiprocessing.set_start_method("spawn")
with pathlib.Path("starts").open("a") as file:
    file.write("x")
    start_count = file.tell()
assert start_count != 2, "the archive is unreachable"
flare.init()
model = flare.receive()
assert start_count != 3, "the scan is unreadable"
flare.send(model)

def save_checkpoint(suffix):
    time.sleep(0.5 * len(suffix))
    pathlib.Path(f"{start_count}.{suffix}").touch()

concurrent.futures.ThreadPoolExecutor().submit(save_checkpoint, "p")
threading.Thread(target=save_checkpoint, args=["th"]).start()
""")
    _, _, records = train_on_sockets([["client.py"], *[[NUMPY_SCRIPT]] * 7], MODEL, 5, "submit_timeout=20s")
    assert [record["outcome"] == "finalized" for record in records[0]] == [True, False, False, True, True]
    assert "unreachable" in records[0][1]["reason"] and "unreadable" in records[0][2]["reason"]
    assert Path("1.p").exists() and Path("1.th").exists()


@pytest.mark.parametrize("is_difference", [False, True])
@pytest.mark.parametrize("name", ["embedding", "head"])
def test_omitted_tensor_follows_the_sent_one_of_its_tie(name, is_difference):
    safetensors.numpy.save_file(
        {"embedding": np.zeros(2), "head": np.zeros(2)}, "model", {"fedledger.tied": '{"head": "embedding"}'}
    )
    task = create_task(Path("model"), Path("trained"))
    tensors = complete_parameters(task, {name: np.ones(2)}, is_difference=is_difference)
    assert [tensor.tolist() for tensor in tensors.values()] == [[1, 1]] * 2


def test_demo_needs_a_sample_count():
    assert "put --sample-count N before the script" in run_command("", PARTITION_INDEX="0").stderr


def test_script_keeps_its_seed():
    source = """import random, torch
random.seed(7), numpy.random.seed(7), torch.manual_seed(7)
model = flare.receive()
print(random.random(), numpy.random.random(), torch.rand(1).item())
flare.send(model)
"""
    expected = subprocess.check_output(
        [sys.executable, "-c", "import numpy\n" + source.replace("flare.", "0 and flare.")], text=True
    )
    assert run_command(source).stdout.splitlines()[0] == expected.strip()


def test_rounding_of_a_seeded_script_does_not_repeat():
    source = """import torch
numpy.random.seed(7), torch.manual_seed(7)
flare.receive()
flare.send(flare.FLModel(params={"weight": numpy.full(1000, 1.0005)}))
"""
    results = []
    for _ in range(2):
        assert run_command(source, model={"weight": np.ones(1000, np.float16)}).returncode == 0
        results.append(fedledger.load_arrays("trained")["weight"])
    assert not np.array_equal(*results)


def test_configuration_and_exchange_format_reach_the_script():
    source = "model = flare.receive()\nprint(model.total_rounds, model.meta, type(model.params['weight']).__name__)"
    result = run_command(source, "--exchange-format=pytorch", CONFIGURATION='{"total_rounds": 9}')
    assert result.stdout == "9 {'total_rounds': 9} Tensor\n"


@pytest.mark.parametrize(
    ("difference", "expected"),
    [
        ({"weight": np.ones(1)}, r"has shape \(1,\), expected \(3,\)"),
        ({"model.weight": np.ones(3)}, "has 'model.weight', expected a tensor of the model, such as 'weight'"),
        ({"counter": np.array(0.5)}, "dtype int64 cannot hold"),
        ({}, "expected a non-empty dictionary"),
    ],
)
def test_invalid_difference_is_refused(difference, expected):
    fedledger.save_model(MODEL, "model")
    with pytest.raises(ValueError, match=expected):
        complete_parameters(create_task(Path("model"), Path("trained")), difference, is_difference=True)


def test_small_difference_of_half_precision_is_kept_on_average():
    fedledger.save_model({"weight": np.ones(100_000, np.float16), "counter": np.array(7)}, "model")
    task = create_task(Path("model"), Path("trained"))
    difference = {"weight": np.full(100_000, 1e-4, np.float16), "counter": np.array(2)}
    task.send(complete_parameters(task, difference, is_difference=True), sample_count=None)
    trained = fedledger.load_arrays("trained")
    assert trained["weight"].mean(dtype=np.float64) == pytest.approx(1.0001, abs=1e-5) and trained["counter"] == 9
