"""Runs five studies and four queries on 7 validators, 2 members and 2 standbys, while nodes fail.

It needs root, nft, and fedledger and its Python package with the extra `statistics`. In an empty directory,
with TRIAL as the directory of this file:

    unshare --net python TRIAL/run_faults.py && python TRIAL/check.py . --mutations
"""

import time

import workload
from consortium import Consortium, record, run_command, run_parallel, wait_until

# Each step has the study or query in whose round it begins, its faults, and their duration in seconds.
SCHEDULE = [
    ("first", [("kill", "h0"), ("pause", "h4")], 15),
    ("private", [("isolate", "h1"), ("kill", "m0")], 15),
    ("cohort", [("wipe", "h2"), ("wipe", "m1"), ("kill", "h3-a")], 5),
    ("noisy", [("isolate", "h3"), ("isolate", "m0"), ("pause", "h5-b"), ("wipe", "h0-standby")], 15),
    ("disjoint", [("kill", "h0", "h1", "h2", "h3", "h4", "h5", "h6")], 3),
    ("same", [("pause", "h0"), ("wipe", "h5"), ("kill", "m0-a", "m1-b", "h0-b")], 10),
    ("packed", [("isolate", "h1", "h4", "h6"), ("pause", "m1")], 12),
    ("noisy", [("kill", "h0", "h0-standby", "m0", "m0-standby"), ("isolate", "h3-b")], 10),
]


def wait_for_uploads(consortium, study):
    """Returns in a round of study after its check-in, or directly after that round if polling has missed its end."""
    first_state = {}

    def is_reached():
        state = consortium.get_state()
        if state.get("study") == study and not first_state:
            first_state.update(state)
        is_late = first_state and state.get("round", 0) > first_state["round"]
        if is_late or (first_state and state.get("phase") in ("submit", "recovery")):
            record("trigger", study=study, state=state)
            return True
        return False

    wait_until(f"a round of {study}", is_reached, interval=0)


def run_step(consortium, study, faults, duration):
    if study in workload.QUERIES:
        workload.ask_query(consortium, study)
    wait_for_uploads(consortium, study)
    for fault, *names in faults:
        consortium.inject(fault, *names)
    time.sleep(duration)
    consortium.recover(*[name for _, *names in faults for name in names])
    # A wiped validator counts toward f until the round in progress has ended.
    run_parallel(lambda name: consortium.wait_until_ready(name, "--wait-rounds", 2), consortium.validators)


def run_scenario(consortium):
    consortium.found(workload.FOUNDING_SETTINGS, workload.PARAMETER_COUNT)
    workload.start_workstations(consortium)
    workload.start_studies(consortium)
    consortium.wait_until_ready("h0", "--wait-rounds", 10)
    workload.probe_access([])
    for step in SCHEDULE:
        run_step(consortium, *step)
    overlapping = workload.write_query("overlapping", "h0 h1 h2", 'privacy = "exact"')
    result = run_command("governance", "propose", "query", overlapping, "--directory", "h0", check=False)
    record("overlap", code=result.returncode, error=result.stderr)
    run_command("study", "pause", "noisy", "--directory", "h0")
    models = run_command("model", "list", "--study", "noisy", "--directory", "h0").stdout
    first_round = next(line.split()[0] for line in models.splitlines() if "trained" in line)
    run_command("study", "rollback", "noisy", first_round, "--directory", "h0")
    run_command("study", "resume", "noisy", "--directory", "h0")
    record("healed")
    consortium.wait_until_ready("h0", "--wait-rounds", 15)
    workload.probe_access(workload.QUERIES)
    workload.collect(consortium, ["default", *workload.STUDIES], workload.QUERIES)


if __name__ == "__main__":
    consortium = Consortium(7, 2, ["h0", "m0"], "ab")
    try:
        run_scenario(consortium)
    finally:
        consortium.stop()
