"""check.py DIRECTORY checks a run's record against the promises. With --mutations, it must detect falsified records."""

import base64
import collections
import copy
import csv
import datetime
import hashlib
import json
import math
import os
import sys
from pathlib import Path
from types import SimpleNamespace

import numpy as np
from trainer import compute_trained_values, get_digest
from workload import OUTSIDERS, QUERIES, STUDIES, list_participants


def read_lines(path):
    return [json.loads(line) for line in path.read_text().splitlines()]


def load_run():
    run = SimpleNamespace(events=read_lines(Path("record.jsonl")))
    run.logs = {path.parent.stem: path.read_text().splitlines() for path in Path().glob("h?.audit/entries.jsonl")}
    run.entries = [json.loads(line) for line in max(run.logs.values(), key=len)]
    run.models = {path.stem: np.load(path) for path in Path("models").glob("*.npy")}
    run.records = {
        tuple(path.name.split(".")[:2]): json.loads(path.read_text() or '{"rounds": []}')["rounds"]
        for path in Path().glob("*.status")
    }
    run.answers = {
        tuple(path.name.split(".")[:2]): json.loads(path.read_text())
        for path in Path().glob("*.answer")
        if path.stat().st_size
    }
    run.statements = {
        path.stem: list(csv.DictReader(path.read_text().splitlines())) for path in Path().glob("*.statement")
    }
    run.tables = {
        path.name.split(".")[0]: list(csv.DictReader(path.read_text().splitlines()))
        for path in Path().glob("*.patients.csv")
    }
    run.query_runs = {path.stem: path.read_text().split() for path in Path().glob("*.runs")}
    run.blobs = {path.parent.parent.name: " ".join(map(str, path.iterdir())) for path in Path().glob("*/data/blobs")}
    run.budgets = {path.parent.name: json.loads(path.read_text()) for path in Path().glob("*/privacy-budget.json")}
    return run


def list_events(run, kind):
    return [event for event in run.events if event["kind"] == kind]


def list_rounds(run):
    """Returns the ended rounds, each with its study's name and participants, its entries and its times."""
    names = {entry["study"]: entry["terms"]["name"] for entry in run.entries if entry["type"] == "study"}
    entries = collections.defaultdict(lambda: collections.defaultdict(list))
    for entry in run.entries:
        entries[entry["round"]][entry["type"]].append(entry)
    rounds = []
    for number, by_type in entries.items():
        for result in by_type["round_result"]:
            study = names.get(result.get("study"), "default")
            end = datetime.datetime.fromisoformat(result["time"]).timestamp()
            rounds.append(
                SimpleNamespace(
                    number=number,
                    study=study,
                    opening=by_type["round_open"][-1],
                    roster=by_type["roster"],
                    result=result,
                    credits=by_type["contribution"],
                    start=rounds[-1].end if rounds else end,
                    end=end,
                    is_published=result["outcome"] == "published",
                    participants=set(run.tables if study == "default" else list_participants(study)),
                )
            )
    return rounds


def compute_root(leaves):
    if len(leaves) == 1:
        return hashlib.sha256(b"\0" + leaves[0].encode()).digest()
    split = 1 << (len(leaves) - 1).bit_length() - 1
    return hashlib.sha256(b"\1" + compute_root(leaves[:split]) + compute_root(leaves[split:])).digest()


# Each check yields whether the promise is kept, and a description, for each case.
def check_one_log(run, rounds):
    longest = max(run.logs.values(), key=len)
    for name, lines in run.logs.items():
        yield lines == longest[: len(lines)], name
    yield [round.number for round in rounds] == list(range(1, len(rounds) + 1)), "consecutive rounds"


def check_receipts(run, rounds):
    log = max(run.logs.values(), key=len)
    receipts = [event["receipt"] for event in list_events(run, "outcome") if event["receipt"]]
    receipts += [record["receipt"] for records in run.records.values() for record in records if "receipt" in record]
    roots = {}
    for receipt in receipts:
        proof, note, signatures = receipt["proof"].split("\n\n")
        index, (_, size, root, _) = int(proof.splitlines()[1].split()[1]), note.splitlines()
        if size not in roots:
            roots[size] = base64.b64encode(compute_root(log[: int(size)])).decode()
        signers = {line.split()[1] for line in signatures.splitlines()}
        yield log[index] == receipt["entry"] and roots[size] == root and len(signers) >= 5, receipt["entry"][:80]


def check_one_credit(run, rounds):
    for round in rounds:
        names = [credit["workstation"] for credit in round.credits]
        yield len(names) == len(set(names)) == round.result["contribution_count"], round.number


def check_outcomes(run, rounds):
    credited = {(credit["workstation"], credit["round"]) for credit in run.entries if credit["type"] == "contribution"}
    for (name, _), records in run.records.items():
        for record in records:
            is_credited = (name, record["round"]) in credited
            if record["outcome"] != "unknown":
                yield (record["outcome"] == "finalized") == is_credited, (name, record["round"], record["outcome"])


def check_statements(run, rounds):
    for study, rows in run.statements.items():
        for row in rows:
            size = int(row["checkpoint"].split()[1])
            last_round = max(entry["round"] for entry in run.entries[:size] if entry["type"] == "round_result")
            for outcome in ("published", "aborted", "failed"):
                samples = sum(
                    credit["sample_count"]
                    for round in rounds
                    for credit in round.credits
                    if (round.study, round.result["outcome"], credit["hospital"]) == (study, outcome, row["hospital"])
                    and round.number <= last_round
                )
                yield samples == int(row[f"{outcome}_samples"]), (study, row["hospital"], outcome)


def compute_error(run, round):
    """Returns the mean of the credited steps, the applied step minus that mean, and the total weight."""
    before, after = run.models[round.opening["model_digest"]], run.models[round.result["model_digest"]]
    weights = [credit.get("weight", credit["sample_count"]) for credit in round.credits]
    steps = [compute_trained_values(credit["workstation"], before).astype(float) - before for credit in round.credits]
    mean = np.average(steps, axis=0, weights=weights)
    return mean, after.astype(float) - before - mean, sum(weights)


def list_applied_rounds(run, rounds, *studies):
    return [
        round
        for round in rounds
        if round.study in studies and round.is_published and round.result["model_digest"] in run.models
    ]


def check_trained_models(run, rounds):
    for event in list_events(run, "task"):
        yield event["values"] == get_digest(run.models[event["model"]]), event
    sent = {(event["workstation"], event["model"]): event["values"] for event in list_events(run, "update")}
    for round in rounds:
        model = round.opening.get("model_digest")
        for name in [credit["workstation"] for credit in round.credits if round.study not in QUERIES]:
            yield (
                sent.get((name, model)) == get_digest(compute_trained_values(name, run.models[model])),
                (name, round.number),
            )


def check_exact_sums(run, rounds):
    for round in list_applied_rounds(run, rounds, "default", "exact", "cohort"):
        # The log has no limit for a model's first round. The last term is the rounding to F32 of a value below 2.
        bound = len(round.credits) * (float(round.result["norm_limit"]) or 16) / round.result["norm_budget"] + 2**-24
        error = np.abs(compute_error(run, round)[1]).max()
        yield error <= bound, (round.number, error, bound)


def check_packed_sums(run, rounds):
    for round in list_applied_rounds(run, rounds, "packed"):
        mean, error, _ = compute_error(run, round)
        yield error @ error <= 0.001 * (mean @ mean), (round.number, error @ error / (mean @ mean))


def check_noise(run, rounds):
    for round in list_applied_rounds(run, rounds, "noisy"):
        _, error, weight = compute_error(run, round)
        fractions = collections.Counter()
        for credit in round.credits:
            fractions[credit["hospital"]] += 1 / credit["hospital_roster_count"]
        coverage = float(round.roster[0]["noise_coverage"])
        variance = fractions.total() / (2 * float(round.result["privacy_budget"]["round_rho"]) * coverage)
        ratio = weight * math.sqrt(np.mean(error**2) / variance)
        yield abs(ratio - 1) < 0.003 + 5 / math.sqrt(2 * error.size), (round.number, ratio)
        yield fractions.total() - max(fractions.values()) >= coverage, (round.number, fractions)


def check_releases(run, rounds):
    for round in rounds:
        names = {credit["workstation"] for credit in round.credits}
        yield names <= round.participants, round.number
        if round.is_published:
            is_fixed = round.study in ("cohort", "first", "same", "disjoint")
            yield len({name[:2] for name in names}) >= 3 and (names == round.participants or not is_fixed), round.number
        else:
            yield round.result["model_digest"] == round.opening["model_digest"], round.number


def check_outsiders(run, rounds):
    for event in list_events(run, "task"):
        yield event["study"] == "default" or event["workstation"] in list_participants(event["study"]), event
    for query, names in run.query_runs.items():
        yield set(names) <= set(list_participants(query)), query
    for event in list_events(run, "probe"):
        is_outsider = event["workstation"] in OUTSIDERS[event["study"]]
        yield "not_joined" in event["error"] and event["code"] if is_outsider else event["code"] == 0, event
    for gateway, blobs in run.blobs.items():
        for round in rounds if gateway[0] == "m" or "standby" in gateway else []:
            if not any(name[:2] == gateway[:2] for name in round.participants):
                digests = [round.result["model_digest"], round.result.get("aggregate_digest", "none")]
                yield not any(digest in blobs for digest in digests), (gateway, round.number)


def check_queries(run, rounds):
    for query in {round.study for round in rounds if round.study in QUERIES}:
        releases = [round for round in rounds if round.study == query and round.is_published]
        answers = [answer for (_, name), answer in run.answers.items() if name == query]
        yield len(releases) <= 1 and bool(answers) == bool(releases) and all(a == answers[0] for a in answers), query
        if not answers:
            yield query == "private", f"{query} has no answer"
            continue
        rows = [row for credit in releases[0].credits for row in run.tables[credit["workstation"]]]
        counts = np.bincount([int(row["age"]) for row in rows], minlength=401)
        actual = np.array([row["values"][0]["value"] for row in answers[0]["tables"][0]["rows"][:401]])
        if query == "private":
            # A negative count shows as 0, so this uses only the errors above the true count.
            errors = (actual - counts)[actual > counts] / answers[0]["noise_deviation"]
            yield abs(errors.size - 200) < 50 and abs(np.sqrt(np.mean(errors**2)) - 1) < 0.25, query
            continue
        yield (actual == counts).all(), query
        for row in answers[0]["tables"][1]["rows"]:
            ages = [int(patient["age"]) for patient in rows if patient["sex"] == row["labels"][0]]
            expected = [len(ages), 0, np.mean(ages), np.var(ages, ddof=1), np.std(ages, ddof=1)]
            yield np.allclose([cell["value"] for cell in row["values"]], expected, rtol=1e-12, atol=0), query
    for event in list_events(run, "overlap"):
        yield event["code"] and "other workstations" in event["error"], event


def check_budgets(run, rounds):
    release_counts, upload_costs = collections.Counter(), collections.Counter()
    for round in [round for round in rounds if "privacy_budget" in round.result]:
        budget = round.result["privacy_budget"]
        release_counts[round.study] += round.result["outcome"] != "aborted"
        spent = release_counts[round.study] * float(budget["round_rho"])
        yield abs(float(budget["spent_rho"]) - spent) < 1e-9 and spent <= float(budget["max_rho"]) + 1e-9, round.number
        for credit in round.credits:
            upload_costs[credit["workstation"], round.study] += float(budget["round_rho"])
    for (name, study), cost in upload_costs.items():
        yield float(run.budgets[name]["studies"][study]["spent_rho"]) >= cost - 1e-9, (name, study)
    highest = {}
    for event in list_events(run, "budgets"):
        for name, budget in event["budgets"].items():
            yield float(budget["total_rho"]) >= highest.get(name, 0), (name, event["time"])
            highest[name] = float(budget["total_rho"])
    for event in list_events(run, "metrics"):
        epsilon = event["metrics"].get('study_spent_epsilon{study="noisy"}')
        if event["metrics"].get("ready") and epsilon is not None:
            yield epsilon >= highest.get(event["name"], 0), (event["name"], event["time"])
            highest[event["name"]] = epsilon


def check_turns(run, rounds):
    # No scenario pauses the study default, which is always due.
    counts = collections.Counter()
    for round in rounds:
        if round.study == "default":
            counts.clear()
        elif not round.result.get("repeated"):
            counts[round.study] += 1
            yield counts[round.study] == 1, round.number


def list_failed_nodes(run, round):
    """Returns the nodes that were down or isolated in round, or up to 5 s before it."""
    names = set()
    for event in run.events:
        if event["kind"] == "fault" and event["time"] < round.end:
            names.update(event["names"])
        elif event["kind"] == "recovery" and event["time"] < round.start - 5:
            names.difference_update(event["names"])
    return names


def is_exempt(run, round, name):
    """Reports whether the guarantees allow workstation name to lack credit in round."""
    failed_nodes = list_failed_nodes(run, round)
    records = run.records[name, round.study]
    has_missed_roster = any(
        record["round"] == round.number and "sealed" in record.get("reason", "") for record in records
    )
    # A failover is promised only to a check-in that starts 5 s before its deadline, and not to a member.
    has_no_gateway = {gateway for gateway in run.blobs if gateway[:2] == name[:2]} <= failed_nodes
    # With max_running_trainers=1, a workstation checks in only after the run of another study.
    was_busy = any(
        event["workstation"] == name and event["study"] != round.study and round.start + 2 < event["time"] < round.end
        for event in list_events(run, "update")
    )
    return (
        name in failed_nodes
        or (has_no_gateway and name[0] == "m")
        or (has_missed_roster and (has_no_gateway or was_busy))
    )


def check_credit(run, rounds):
    # All agents run from the end of the first wait for rounds to that of the last.
    times = [event["time"] for event in list_events(run, "command") if "--wait-rounds" in event["arguments"]]
    for round in rounds:
        is_postponed = any(text in round.result.get("abort_reason", "") for text in ("governance change", "the halt"))
        if is_postponed or round.start < times[0] or round.end > times[-1]:
            continue
        missing_names = round.participants - {credit["workstation"] for credit in round.credits}
        exempt_names = {name for name in missing_names if is_exempt(run, round, name)}
        for name in round.participants if round.roster or not exempt_names else []:
            yield name not in missing_names - exempt_names, (name, round.number)


def check_recovery(run, rounds):
    healed_at = list_events(run, "healed")[0]["time"]
    later_rounds = [round for round in rounds if round.start > healed_at]
    for study in ["default", *STUDIES]:
        yield (
            any(
                round.study == study and round.is_published and len(round.credits) == len(round.participants)
                for round in later_rounds
            ),
            study,
        )
    for round in rounds:
        yield round.result["outcome"] != "failed", round.number
    for name, code in list_events(run, "exits")[0]["codes"].items():
        yield not code, (name, code)
    yield not list_events(run, "hang"), "a process ignores SIGTERM"


def check_expectations(run, rounds):
    for event in list_events(run, "expectation"):
        yield event["is_kept"], (event["promise"], event["detail"])


CHECKS = [value for name, value in list(globals().items()) if name.startswith("check_")]


def find_round(run, study):
    return next(round for round in list_rounds(run) if round.study == study and round.is_published)


def find_credit_after_faults(run):
    healed_at = list_events(run, "healed")[0]["time"]
    rounds = [round for round in list_rounds(run) if round.start > healed_at + 10 and round.study == "cohort"]
    return rounds[0].credits[0]


def replace_step(run, study, transform):
    round = find_round(run, study)
    mean, error, _ = compute_error(run, round)
    run.models[round.result["model_digest"]] = run.models[round.opening["model_digest"]] + transform(mean, error)


MUTATIONS = [
    (check_one_log, lambda run: run.logs["h1"].pop(100)),
    (check_receipts, lambda run: run.records["h0-a", "exact"][0]["receipt"].update(entry="{}")),
    (check_one_credit, lambda run: run.entries.append(find_round(run, "exact").credits[0])),
    (check_outcomes, lambda run: run.records["h0-a", "exact"][0].update(outcome="late")),
    (check_statements, lambda run: run.statements["exact"][0].update(published_samples="1")),
    (check_trained_models, lambda run: list_events(run, "task")[0].update(values="")),
    (check_exact_sums, lambda run: find_round(run, "cohort").credits[0].update(weight=141)),
    (check_packed_sums, lambda run: run.entries.remove(find_round(run, "packed").credits[0])),
    (check_noise, lambda run: replace_step(run, "noisy", lambda mean, error: mean + 0.95 * error)),
    (check_releases, lambda run: run.entries.remove(find_round(run, "cohort").credits[0])),
    (check_outsiders, lambda run: run.blobs.update(m0=find_round(run, "cohort").result["model_digest"])),
    (check_outsiders, lambda run: list_events(run, "task")[-1].update(study="cohort", workstation="h2-b")),
    (check_queries, lambda run: run.tables["h0-a"].pop()),
    (check_budgets, lambda run: find_round(run, "noisy").result["privacy_budget"].update(spent_rho="0")),
    (check_budgets, lambda run: list_events(run, "budgets")[-1]["budgets"]["h0-a"].update(total_rho="0.1")),
    (check_turns, lambda run: find_round(run, "cohort").result.update(study=1)),
    (check_credit, lambda run: run.entries.remove(find_credit_after_faults(run))),
    (check_recovery, lambda run: find_round(run, "exact").result.update(outcome="failed")),
]


def list_violations(run, check):
    cases = list(check(run, list_rounds(run)))
    return len(cases), [description for is_kept, description in cases if not is_kept]


def main():
    os.chdir(sys.argv[1])
    run = load_run()
    rounds = list_rounds(run)
    print(len(rounds), "rounds,", sum(len(round.credits) for round in rounds), "credits")
    print(dict(collections.Counter(f"{round.study} {round.result['outcome']}" for round in rounds)))
    is_failed = False
    for check in CHECKS:
        case_count, violations = list_violations(run, check)
        print(f"{check.__name__}: {case_count} cases, {len(violations)} violations", *violations[:12], sep="\n  ")
        is_failed |= bool(violations)
    for check, mutate in MUTATIONS if "--mutations" in sys.argv else []:
        mutated_run = copy.deepcopy(run)
        mutate(mutated_run)
        is_detected = len(list_violations(mutated_run, check)[1]) > len(list_violations(run, check)[1])
        print(f"mutation for {check.__name__}:", "detected" if is_detected else "NOT DETECTED")
        is_failed |= not is_detected
    sys.exit(is_failed)


if __name__ == "__main__":
    main()
