"""Four running validators, founded with the documented commands, for tests that start the agents themselves."""

import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from http_servers import reserve_address

HOSPITALS = ["h0", "h1", "h2", "h3"]


@contextmanager
def start_process(*command: str) -> Iterator["subprocess.Popen[bytes]"]:
    with subprocess.Popen(command) as process:
        try:
            yield process
        finally:
            process.terminate()


@contextmanager
def found_consortium(
    model_path: Path, workstation_count: int, *settings: str, dashboard_address: str = ""
) -> Iterator[list[Path]]:
    """Yield the directory of each workstation. Their parent holds genesis.json and the key directory `auditor`."""
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        (directory / "model").symlink_to(model_path)

        def run_command(arguments: str) -> str:
            return subprocess.check_output(["fedledger", *arguments.split()], cwd=directory, text=True, timeout=120)

        for index in range(workstation_count):
            hospital = HOSPITALS[index % len(HOSPITALS)]
            flags = f"--hospital {hospital} --genesis ../genesis.json --sample-count 10 --max-sample-count 10"
            with (directory / f"{hospital}.csv").open("a") as file:
                file.write(run_command(f"workstation init --directory w{index} --name w{index} {flags}"))
        for hospital in HOSPITALS:
            address = stack.enter_context(reserve_address())
            flags = f"--address {address} --listen-address {address} --workstations {hospital}.csv"
            run_command(f"hospital init --directory {hospital} --name {hospital} {flags}")
            config_path = directory / hospital / "config.toml"
            own_dashboard_address = dashboard_address if hospital == HOSPITALS[0] else ""
            config_path.write_text(config_path.read_text().replace("127.0.0.1:7480", own_dashboard_address))
        flags = " ".join(f"--set {setting}" for setting in ("round_period=0s", *settings))
        flags += f" --auditor payer={run_command('auditor init --directory auditor')}"
        requests = " ".join(f"{hospital}/request.json" for hospital in HOSPITALS)
        run_command(f"genesis assemble --name Test --model model --set privacy=exact {flags} {requests}")
        flags = f"--fingerprint {run_command('genesis fingerprint draft.json')} --model model"
        for hospital in HOSPITALS:
            signature = run_command(f"genesis sign draft.json --directory {hospital} {flags}")
            (directory / f"{hospital}.json").write_text(signature)
        run_command("genesis combine draft.json " + " ".join(f"{hospital}.json" for hospital in HOSPITALS))
        for hospital in HOSPITALS:
            run_command(f"genesis install genesis.json --directory {hospital} {flags}")
            stack.enter_context(start_process("fedledger", "validator", "run", f"--directory={directory / hospital}"))
        yield [directory / f"w{index}" for index in range(workstation_count)]
