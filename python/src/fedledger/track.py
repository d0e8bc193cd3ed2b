"""Follow a study's verified metrics into MLflow or TensorBoard. A later run resumes where the destination ends."""

import argparse
import json
import posixpath
import subprocess
import sys
import time
from collections.abc import Iterator, Sequence
from contextlib import closing, suppress
from pathlib import Path
from typing import Any

from fedledger._track_destinations import Destination, MlflowRun, TensorBoardRun

__all__ = ["main"]

_POLL_INTERVAL_SECONDS = 10


def _fetch_history(flags: Sequence[str]) -> Any:
    """Return the report of `fedledger model history`, which verifies each value against the ledger's signatures."""
    return json.loads(subprocess.check_output(["fedledger", "model", "history", "--json", *flags]))


def _follow_evaluations(flags: Sequence[str], after_round: int, *, is_once: bool) -> Iterator[Any]:
    while True:
        try:
            history = _fetch_history([*flags, f"--after-round={after_round}"])
        except subprocess.CalledProcessError:
            if is_once:
                raise
            print(f"retrying in {_POLL_INTERVAL_SECONDS} s", file=sys.stderr)
        else:
            yield from history["evaluations"]
            after_round = max(after_round, history["last_round"])
            if is_once:
                return
        time.sleep(_POLL_INTERVAL_SECONDS)


def _escape_name(name: str) -> str:
    """Replace what MLflow refuses: "@", and a path that is not normalized. No name on the ledger has a space."""
    name = name.replace("@", " at ")
    return name if posixpath.normpath(name) == name else name.replace("/", " slash ")


def _list_series(evaluation: Any) -> dict[str, float]:
    values = {"model round": evaluation["model_round"]}
    values["adjusted weights"] = float(evaluation["adjusted_weights"])
    for group, suffix in (("metrics", ""), ("coverage", " coverage"), ("noise", " noise")):
        values |= {_escape_name(name) + suffix: value for name, value in evaluation[group].items()}
    return values


def _copy_metrics(destination: Destination, flags: Sequence[str], min_after_round: int, *, is_once: bool) -> None:
    last_steps = destination.load_last_steps()
    # An interrupted run may have written only some series of its last round, so that round is read again.
    after_round = max(min_after_round, max(last_steps.values(), default=1) - 1)
    for evaluation in _follow_evaluations(flags, after_round, is_once=is_once):
        step = evaluation["evaluation_round"]
        values = {name: value for name, value in _list_series(evaluation).items() if step > last_steps.get(name, 0)}
        if values:
            destination.write_values(step, values)
            print(f"round {step}: {evaluation['metrics']}", flush=True)


def main() -> None:
    """Run the command line."""
    parser = argparse.ArgumentParser(
        prog="fedledger-track",
        description=__doc__,
        epilog="Other flags, such as --directory or --key-directory, are those of `fedledger model history`.",
        allow_abbrev=False,
    )
    destinations = parser.add_mutually_exclusive_group(required=True)
    destinations.add_argument("--mlflow", metavar="URI", help="the tracking URI; see also $MLFLOW_EXPERIMENT_NAME")
    destinations.add_argument("--tensorboard", metavar="DIRECTORY", type=Path, help="TensorBoard's --logdir")
    parser.add_argument("--study", metavar="NAME", help="the study (default: the consortium's own model)")
    parser.add_argument("--once", action="store_true", help="exit after the rounds that have ended")
    starts = parser.add_mutually_exclusive_group()
    starts.add_argument("--after-round", type=int, default=0, metavar="N", help="skip the rounds up to this one")
    starts.add_argument("--last", type=int, default=0, metavar="N", help="start with this many ended rounds; 0 for all")
    options, flags = parser.parse_known_args()
    if options.study is not None:
        flags.append(f"--study={options.study}")
    try:
        history = _fetch_history([*flags, f"--last={options.last or 1}"])
        after_round = options.after_round
        if options.last:
            rounds = [evaluation["evaluation_round"] for evaluation in history["evaluations"]]
            after_round = min(rounds, default=history["last_round"] + 1) - 1
        # The consortium's own model has the run "ledger". No name on the ledger has a space.
        study = {"default": "ledger", "ledger": "study ledger"}.get(options.study or "default", options.study)
        run_name = f"{study}-{history['ledger_id'][:12]}"
        destination = (
            TensorBoardRun(options.tensorboard / run_name)
            if options.tensorboard
            else MlflowRun(options.mlflow, run_name)
        )
        with closing(destination), suppress(KeyboardInterrupt):
            _copy_metrics(destination, flags, after_round, is_once=options.once)
    except subprocess.CalledProcessError as error:
        sys.exit(error.returncode)
    except ModuleNotFoundError as error:
        sys.exit(f"{parser.prog}: {error}; install this package with its extra [mlflow] or [tensorboard]")
    except OSError as error:
        sys.exit(f"{parser.prog}: {error}")


if __name__ == "__main__":
    main()
