"""The studies and queries of a run, and the collection of its record."""

import csv
import functools
import json
from pathlib import Path

import numpy as np
from consortium import STATISTICS, create_model, get_json, list_settings, record, run_command, run_parallel

import fedledger

PARAMETER_COUNT = 20_011
TIMEOUTS = "check_in_timeout=3s submit_timeout=8s"
FOUNDING_SETTINGS = f"privacy=exact round_period=0s grace_period=3s retained_rounds=4096 {TIMEOUTS}"
# Each study has its hospitals, the suffixes of their chosen workstations, and its settings.
STUDIES = {
    "exact": ("h0 h1 h2 m0", "ab", "privacy=exact training_time=1s"),
    "cohort": ("h2 h3 h4 m1", "a", "privacy=cohort norm_limit=4 training_time=1s"),
    "noisy": (
        "h0 h3 h5 m0 m1",
        "ab",
        "privacy=differential privacy_unit=workstation clip_norm=1 epsilon=40 rounds=40 "
        "noise_survivor_fraction=0.7 training_time=1s",
    ),
    "packed": ("h1 h4 h5 h6 m1", "ab", "privacy=exact update_bits=15"),
}
# Each query has its hospitals and its policy.
QUERIES = {
    "first": ("h0 h1 h2 m0", 'privacy = "exact"'),
    "same": ("h0 h1 h2 m0", 'privacy = "exact"'),
    "disjoint": ("h3 h4 m1", 'privacy = "exact"'),
    "private": ("h1 h3 h5 h6 m0", 'privacy = "differential"\nepsilon = 1\nmax_rows = 1000'),
}
# These workstations ask for a study or query for which they have no consent.
OUTSIDERS = {
    "exact": ["h6-a", "m1-b"],
    "cohort": ["h2-b", "m0-a"],
    "noisy": ["h1-b"],
    "packed": ["m0-b"],
    "first": ["h3-a", "m1-a"],
}
QUESTIONS = """
[columns]
age = { min = 0, max = 400, decimals = 0, bin_width = 1 }
sex = { categories = ["female", "male"] }
[[questions]]
kind = "count"
by = ["age"]
[[questions]]
kind = "summary"
columns = ["age"]
by = ["sex"]
"""


def list_participants(name):
    hospitals, suffixes = STUDIES[name][:2] if name in STUDIES else (QUERIES[name][0], "ab")
    return [f"{hospital}-{suffix}" for hospital in hospitals.split() for suffix in suffixes]


def create_table(workstation):
    generator = np.random.default_rng(list(workstation.encode()))
    with Path(f"{workstation}.patients.csv").open("w", newline="") as file:
        rows = [(generator.integers(0, 400), generator.choice(["female", "male"])) for _ in range(900)]
        csv.writer(file).writerows([("age", "sex"), *rows])


def start_workstations(consortium):
    for name in consortium.workstations:
        create_table(name)
        consortium.add_study_table(name, "default", uses_socket=name.endswith("a"))
        for study in STUDIES:
            if name in list_participants(study) + OUTSIDERS[study]:
                consortium.add_study_table(name, study, uses_socket=name.endswith("a"))
        for query in QUERIES:
            if name in list_participants(query) + OUTSIDERS.get(query, []):
                command = ["sh", "-c", f'echo {name} >> {Path.cwd()}/{query}.runs; exec "$@"', "sh"]
                command += [*STATISTICS, f"{Path.cwd()}/{name}.patients.csv"]
                with Path(f"{name}/config.toml").open("a") as file:
                    file.write(f"[studies.{query}]\ncommand = {json.dumps(command)}\n")
        consortium.start(name)


def create_study(consortium, name, hospitals, suffixes, settings, parameter_count=PARAMETER_COUNT):
    hospitals = hospitals.split()
    create_model(f"{name}.safetensors", parameter_count)
    consortium.decide(
        "study",
        name,
        "--model",
        f"{name}.safetensors",
        "--hospitals",
        ",".join(hospitals),
        "--lead",
        hospitals[0],
        "--collusion-limit",
        1,
        *list_settings(f"{TIMEOUTS} {settings}"),
    )


def join_study(name, hospital, suffixes="ab"):
    workstations = ",".join(f"{hospital}-{suffix}" for suffix in suffixes)
    run_command("study", "join", name, "--directory", hospital, "--workstations", workstations)


def start_studies(consortium):
    for name, (hospitals, suffixes, settings) in STUDIES.items():
        if "cohort" in settings:
            settings += " cohort=" + ",".join(list_participants(name))
        create_study(consortium, name, hospitals, suffixes, settings)
    for name, (hospitals, suffixes, _) in STUDIES.items():
        run_parallel(functools.partial(join_study, name, suffixes=suffixes), hospitals.split())


def write_query(name, hospitals, policy):
    header = f'name = "{name}"\n{policy}\nhospitals = {json.dumps(hospitals.split())}\n'
    Path(f"{name}.toml").write_text(header + 'collusion_limit = 1\ntraining_time = "6s"\n' + QUESTIONS)
    return f"{name}.toml"


def ask_query(consortium, name):
    consortium.decide("query", write_query(name, *QUERIES[name]))
    run_parallel(lambda hospital: run_command("study", "join", name, "--directory", hospital), QUERIES[name][0].split())


def probe_access(queries):
    def probe(pair):
        study, name = pair
        command = (
            ["query", "result", study]
            if study in QUERIES
            else ["model", "export", f"{name}.{study}.export", "--study", study]
        )
        result = run_command(*command, "--key-directory", name, "--timeout", "5s", check=False)
        record("probe", study=study, workstation=name, code=result.returncode, error=result.stderr)

    studies = [study for study in OUTSIDERS if study in STUDIES or study in queries]
    run_parallel(
        probe, [(study, name) for study in studies for name in OUTSIDERS[study] + list_participants(study)[-1:]]
    )


def collect(consortium, studies, queries):
    """Stops the agents, and saves what each workstation and validator holds."""
    for name in consortium.workstations:
        consortium.processes[name].terminate()
    for name in consortium.workstations:
        consortium.processes[name].wait()
        for study in [*studies, *queries]:
            result = run_command(
                "workstation", "status", "--directory", name, "--study", study, "--last", 0, "--json", check=False
            )
            Path(f"{name}.{study}.status").write_text(result.stdout)
    run_parallel(consortium.wait_until_ready, consortium.hospitals)
    for name in consortium.validators:
        run_command("audit", "sync", f"{name}.audit", "--key-directory", "auditor", "--validator", name)
        run_command("audit", "verify", f"{name}.audit")
        for query in queries:
            result = run_command("query", "result", query, "--directory", name, "--json", "--unsuppressed", check=False)
            Path(f"{name}.{query}.answer").write_text(result.stdout)
    last_log = f"{consortium.validators[-1]}.audit"
    for study in studies:
        Path(f"{study}.statement").write_text(run_command("audit", "statement", last_log, "--study", study).stdout)
        hospital = STUDIES[study][0].split()[0] if study in STUDIES else "h0"
        digest = get_json("model", "export", f"{study}.final", "--study", study, "--directory", hospital)[
            "model_digest"
        ]
        np.save(f"models/{digest}.npy", fedledger.load_arrays(f"{study}.final")["w"])
