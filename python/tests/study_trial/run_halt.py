"""Halts the ledger under the workload of run_faults.py, restarts every process, and goes on without an upgrade."""

import json
import shutil
import time
from pathlib import Path

import workload
from consortium import Consortium, get_json, record, run_command, run_parallel, wait_until


def expect(promise, is_kept, detail=""):
    record("expectation", promise=promise, is_kept=bool(is_kept), detail=str(detail)[-600:])


def get_status(name):
    return get_json("validator", "status", "--directory", name)


def wait_for_halt(consortium):
    for name in consortium.validators:
        consortium.wait_until_ready(name)
        wait_until(f"the halt at {name}", lambda name=name: (get_status(name).get("upgrade_halt") or {}).get("ready"))


def get_halted_state(consortium):
    sizes = {get_status(name)["checkpoint_size"] for name in consortium.validators}
    return sizes, {path.parent.name: path.read_text() for path in Path().glob("*/privacy-budget.json")}


def try_commands(consortium):
    for name in ["h0", "m0", "m1", "h0-standby", "m0-standby"]:
        for command in ([consortium.get_role(name), "status"], ["doctor"]):
            result = run_command(*command, "--directory", name, check=False)
            expect(f"{command[-1]} names the halt at {name}", "halted" in result.stdout, result.stdout + result.stderr)
    for name in ["h1", "m0"]:
        result = run_command("study", "leave", "exact", "--directory", name, "--timeout", "10s", check=False)
        expect(f"{name} refuses leave", result.returncode and "halted" in result.stderr, result.stderr)
    result = run_command("governance", "end-halt", "--directory", "m0", "--timeout", "10s", check=False)
    expect("a member cannot vote to end the halt", result.returncode, result.stderr)
    for name, study in [("m0-a", "default"), ("m0-a", "noisy"), ("m1-a", "packed"), ("h2-a", "cohort")]:
        result = run_command(
            "model",
            "export",
            "halted.export",
            "--study",
            study,
            "--key-directory",
            name,
            "--timeout",
            "10s",
            check=False,
        )
        expect(f"{name} gets the model of {study}", result.returncode == 0, result.stderr)
        Path("halted.export").unlink(missing_ok=True)
    run_command("audit", "sync", "halted.audit", "--key-directory", "auditor")
    run_command("audit", "verify", "halted.audit")
    workload.probe_access([])


def restart(consortium, names):
    consortium.inject("kill", *names)
    consortium.recover(*names)


def run_scenario(consortium):
    # Without a training_time, a slow trainer keeps the round with noise in its uploads.
    hospitals, suffixes, settings = workload.STUDIES["noisy"]
    workload.STUDIES["noisy"] = (hospitals, suffixes, settings.replace(" training_time=1s", ""))
    consortium.found(workload.FOUNDING_SETTINGS, workload.PARAMETER_COUNT)
    workload.start_workstations(consortium)
    workload.start_studies(consortium)
    consortium.wait_until_ready("h0", "--wait-rounds", 10)
    workload.ask_query(consortium, "private")
    consortium.inject("wipe", "h6")

    # The last approval arrives during the uploads of a round with noise, and a later proposal has its quorum before.
    halt = get_json("governance", "propose", "halt", "--directory", "h0")
    later = get_json("governance", "propose", "configuration", "later=1", "--directory", "h0")
    for proposal in (halt, later):
        for name in ["h1", "h2", "h3"]:
            run_command("governance", "approve", proposal["id"], "--digest", proposal["digest"], "--directory", name)
    Path("h3-a.noisy.delay").write_text("5")
    budget = Path("h0-a/privacy-budget.json").read_text()
    wait_until("an upload with noise", lambda: Path("h0-a/privacy-budget.json").read_text() != budget)
    for proposal in (halt, later):
        run_command("governance", "approve", proposal["id"], "--digest", proposal["digest"], "--directory", "h4")
    state = consortium.get_state()
    expect("the halt is approved in the uploads", (state["study"], state["phase"]) == ("noisy", "submit"), state)
    Path("h3-a.noisy.delay").unlink()
    wait_until("the halt at h0", lambda: get_status("h0").get("upgrade_halt"))
    consortium.recover("h6")
    wait_for_halt(consortium)
    halted_state = get_halted_state(consortium)
    expect("all validators have one checkpoint", len(halted_state[0]) == 1, halted_state[0])
    time.sleep(10)
    for name in consortium.workstations:
        expect(f"the log of {name} names the halt", "halted for an upgrade" in Path(f"{name}.log").read_text())
    try_commands(consortium)

    run_command("validator", "backup", "h2.zip", "--plaintext", "--directory", "h2")
    consortium.inject("kill", "h2")
    shutil.rmtree("h2")
    run_command("validator", "restore", "h2.zip", "--directory", "h2")
    consortium.recover("h2")
    wait_for_halt(consortium)
    for name in ["h0", "h1", "h2", "h3"]:
        run_command("governance", "end-halt", "--directory", name)
    consortium.inject("wipe", "m0", "h0-standby")
    consortium.recover("m0", "h0-standby")
    restart(consortium, consortium.gateways + [name for name in consortium.workstations if name[1] in "0135"])
    wait_for_halt(consortium)
    run_parallel(consortium.wait_until_ready, consortium.gateways)
    time.sleep(20)
    try_commands(consortium)
    expect("the log and the budgets stay in a halt", get_halted_state(consortium) == halted_state)
    expect(
        "four votes outlast a restart",
        all(name in json.dumps(get_status("h6")["upgrade_halt"]) for name in ["h0", "h3"]),
    )
    shown = run_command("governance", "show", later["id"], "--directory", "h0").stdout
    expect("a later proposal waits", "approved, applies" in shown, shown)

    consortium.inject("kill", "h0")
    run_command("governance", "end-halt", "--directory", "h6")
    record("halt_ended")
    consortium.wait_until_ready("h1", "--wait-rounds", 5)
    consortium.recover("h0")
    run_command("governance", "show", later["id"], "--directory", "h1", "--wait")
    consortium.wait_until_ready("h0", "--wait-rounds", 2)
    record("healed")
    consortium.wait_until_ready("h0", "--wait-rounds", 15)
    workload.collect(consortium, ["default", *workload.STUDIES], ["private"])


if __name__ == "__main__":
    consortium = Consortium(7, 2, ["h0", "m0"], "ab")
    try:
        run_scenario(consortium)
    finally:
        consortium.stop()
