"""A consortium of real processes, which needs a network namespace of its own."""

import concurrent.futures
import http.client
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
import urllib.request
from pathlib import Path

import numpy as np

import fedledger

TRAINER = str(Path(__file__).resolve().with_name("trainer.py"))
STATISTICS = [sys.executable, "-c", "import fedledger.statistics as s; s.main()"]
FIRST_PORT = 21000
DASHBOARD_PORT_OFFSET = 100


def record(kind, **fields):
    with Path("record.jsonl").open("a") as file:
        file.write(json.dumps({"time": time.time(), "kind": kind, **fields}) + "\n")


def run_command(*arguments, check=True, timeout=240):
    started_at = time.time()
    arguments = [str(argument) for argument in arguments]
    result = subprocess.run(["fedledger", *arguments], capture_output=True, text=True, timeout=timeout)
    record(
        "command",
        arguments=arguments,
        code=result.returncode,
        seconds=time.time() - started_at,
        output=result.stdout[:3000],
        error=result.stderr[-3000:],
    )
    if check and result.returncode != 0:
        raise RuntimeError(f"fedledger {arguments} exited with {result.returncode}: {result.stderr}")
    return result


def get_json(*arguments):
    return json.loads(run_command(*arguments, "--json").stdout)


def run_parallel(function, items):
    with concurrent.futures.ThreadPoolExecutor(12) as executor:
        return list(executor.map(function, items))


def wait_until(description, condition, timeout=180, interval=0.05):
    deadline = time.time() + timeout
    while not condition():
        if time.time() > deadline:
            raise TimeoutError(f"{description} is false after {timeout} s")
        time.sleep(interval)


def list_settings(settings):
    return [word for setting in settings.split() for word in ("--set", setting)]


def create_model(path, parameter_count):
    values = np.random.default_rng(list(path.encode())).normal(size=parameter_count)
    fedledger.save_model({"w": (0.1 * values).astype(np.float32)}, path)


class Consortium:
    def __init__(self, validator_count, member_count, standby_hospitals, workstation_suffixes):
        self.validators = [f"h{index}" for index in range(validator_count)]
        self.members = [f"m{index}" for index in range(member_count)]
        self.hospitals = self.validators + self.members
        self.standbys = [f"{hospital}-standby" for hospital in standby_hospitals]
        self.gateways = self.hospitals + self.standbys
        self.workstations = [f"{hospital}-{suffix}" for hospital in self.hospitals for suffix in workstation_suffixes]
        self.ports = {name: FIRST_PORT + index for index, name in enumerate(self.gateways)}
        # Each process has its own group ID, by which the packet filter recognizes its connections.
        self.group_ids = {name: 3000 + index for index, name in enumerate(self.gateways + self.workstations)}
        self.processes = {}
        self.failed_nodes = set()
        self.isolated_nodes = set()
        self.is_running = True

    def found(self, settings, parameter_count):
        if subprocess.check_output(["ip", "-o", "link", "show", "up"]):
            raise RuntimeError("a link is up, expected a new network namespace; use 'unshare --net'")
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        self.update_filter()
        Path("models").mkdir()
        create_model("default.safetensors", parameter_count)
        for index, name in enumerate(self.workstations):
            row = run_command(
                "workstation",
                "init",
                "--directory",
                name,
                "--name",
                name,
                "--hospital",
                name[:2],
                "--genesis",
                "../genesis.json",
                "--sample-count",
                100 + 10 * index,
                "--max-sample-count",
                1000,
            ).stdout
            with Path(f"{name[:2]}.csv").open("a") as file:
                file.write(row)
        for name in self.hospitals:
            run_command(
                "hospital",
                "init",
                "--directory",
                name,
                "--name",
                name,
                *self.list_address_flags(name),
                "--workstations",
                f"{name}.csv",
                *(["--member"] if name in self.members else []),
            )
            self.set_dashboard(name)
        auditor_key = run_command("auditor", "init", "--directory", "auditor").stdout.strip()
        run_command(
            "genesis",
            "assemble",
            "--name",
            "trial",
            "--model",
            "default.safetensors",
            "--auditor",
            f"auditor={auditor_key}",
            *list_settings(settings),
            *[f"{name}/request.json" for name in self.hospitals],
        )
        flags = ["--fingerprint", run_command("genesis", "fingerprint", "draft.json").stdout.strip()]
        flags += ["--model", "default.safetensors"]
        for name in self.hospitals:
            signature = run_command("genesis", "sign", "draft.json", "--directory", name, *flags).stdout
            Path(f"{name}.signature").write_text(signature)
        run_command("genesis", "combine", "draft.json", *[f"{name}.signature" for name in self.hospitals])
        for name in self.hospitals:
            run_command("genesis", "install", "genesis.json", "--directory", name, *flags)
            self.start(name)
        run_parallel(self.wait_until_ready, self.hospitals)
        run_parallel(self.add_standby, self.standbys)
        threading.Thread(target=self.record_samples, daemon=True).start()

    def list_address_flags(self, name):
        address = f"127.0.0.1:{self.ports[name]}"
        return ["--address", address, "--listen-address", address]

    def set_dashboard(self, name):
        path = Path(name, "config.toml")
        line = f"dashboard_address = '127.0.0.1:{self.ports[name] + DASHBOARD_PORT_OFFSET}'"
        path.write_text(re.sub(r"(?m)^dashboard_address = .*", line, path.read_text()))

    def add_standby(self, name):
        run_command(
            "gateway",
            "init",
            "--directory",
            name,
            "--hospital",
            name[:2],
            "--genesis",
            "genesis.json",
            *self.list_address_flags(name),
        )
        self.set_dashboard(name)
        self.start(name)
        run_command("gateway", "enroll", f"{name}/standby.json", "--directory", name[:2], "--wait")

    def get_role(self, name):
        return "validator" if name in self.validators else "gateway" if name in self.gateways else "workstation"

    def wait_until_ready(self, name, *flags):
        run_command(self.get_role(name), "status", "--directory", name, "--wait", "--timeout", "3m", *flags)

    def start_process(self, name, command, **options):
        with Path(f"{name}.log").open("a") as log:
            self.processes[name] = subprocess.Popen(command, stdout=log, stderr=log, **options)

    def start(self, name):
        command = ["fedledger", self.get_role(name), "run", "--directory", name]
        self.start_process(name, command, group=self.group_ids[name])

    def add_study_table(self, name, study, uses_socket=False):
        command = [sys.executable, TRAINER, name, str(Path.cwd())]
        with Path(f"{name}/config.toml").open("a") as file:
            file.write(f"[studies.{study}]\n" + ("" if uses_socket else f"command = {json.dumps(command)}\n"))
        if uses_socket:
            directory = name if study == "default" else f"{name}/studies/{study}"
            self.start_process(f"{name}.{study}", command, env={**os.environ, "FEDLEDGER_DIRECTORY": directory})

    def inject(self, fault, *names):
        """Applies kill, wipe, pause or isolate. An isolated gateway still reaches its own workstations."""
        record("fault", fault=fault, names=names)
        self.failed_nodes.update(names)
        for name in names:
            if fault == "isolate":
                self.isolated_nodes.add(name)
                self.update_filter()
            else:
                self.processes[name].send_signal(signal.SIGSTOP if fault == "pause" else signal.SIGKILL)
        for name in names if fault in ("kill", "wipe") else ():
            self.processes[name].wait()
            if fault == "wipe":
                shutil.rmtree(f"{name}/data")

    def recover(self, *names):
        record("recovery", names=names)
        for name in names:
            if name in self.isolated_nodes:
                self.isolated_nodes.remove(name)
                self.update_filter()
            elif self.processes[name].poll() is None:
                self.processes[name].send_signal(signal.SIGCONT)
            else:
                self.start(name)
        self.failed_nodes.difference_update(names)

    def update_filter(self):
        rules = [f"meta skgid {value} ct state new ct mark set {value}" for value in self.group_ids.values()]
        for name in self.isolated_nodes:
            rules.append(f"ct mark {self.group_ids[name]} drop")
            if name in self.ports:
                local_ids = [0] + [self.group_ids[other] for other in self.workstations if other[:2] == name[:2]]
                remote_marks = " ".join(f"ct mark != {value}" for value in local_ids)
                rules += [f"tcp {side} {self.ports[name]} {remote_marks} drop" for side in ("sport", "dport")]
        ruleset = "table inet trial {}\ndelete table inet trial\ntable inet trial { chain output {\n"
        ruleset += "type filter hook output priority 0\n" + "\n".join(rules) + "\n}\n}\n"
        subprocess.run(["nft", "-f", "-"], input=ruleset, text=True, check=True)

    def list_running_validators(self):
        return [name for name in self.validators if name not in self.failed_nodes]

    def decide(self, *proposal):
        voters = self.list_running_validators()
        shown = get_json("governance", "propose", *proposal, "--directory", voters[0])
        proposal_id = shown["id"]
        run_parallel(
            lambda name: run_command(
                "governance", "approve", proposal_id, "--digest", shown["digest"], "--directory", name
            ),
            voters[1 : self.get_quorum_size()],
        )
        run_command("governance", "show", proposal_id, "--directory", voters[0], "--wait")

    def get_quorum_size(self):
        return (len(self.validators) + (len(self.validators) - 1) // 3 + 2) // 2

    def get_metrics(self, name):
        url = f"http://127.0.0.1:{self.ports[name] + DASHBOARD_PORT_OFFSET}/metrics"
        try:
            with urllib.request.urlopen(url, timeout=1) as response:
                lines = response.read().decode().splitlines()
        except (OSError, http.client.HTTPException):
            return {}
        pairs = (line.removeprefix("fedledger_").rsplit(" ", 1) for line in lines if line.startswith("fedledger_"))
        return {key: float(value) for key, value in pairs}

    def get_state(self):
        for name in self.list_running_validators():
            result = subprocess.run(
                ["fedledger", "validator", "status", "--directory", name, "--json", "--timeout", "1s"],
                capture_output=True,
            )
            if result.returncode == 0:
                status = json.loads(result.stdout)
                return {key: status.get(key) for key in ("round", "phase", "study")}
        return {}

    def record_samples(self):
        pattern = re.compile("ready|round$|height|log_entries|history|task_failing|privacy|study_(spent|remaining|rel)")
        while self.is_running:
            for name in self.list_running_validators():
                metrics = {key: value for key, value in self.get_metrics(name).items() if pattern.match(key)}
                record("metrics", name=name, metrics=metrics)
            budgets = {path.parent.name: json.loads(path.read_text()) for path in Path().glob("*/privacy-budget.json")}
            record("budgets", budgets=budgets)
            time.sleep(1)

    def stop(self):
        self.is_running = False
        record("exits", codes={name: process.poll() for name, process in self.processes.items()})
        for process in self.processes.values():
            process.send_signal(signal.SIGCONT)
            process.terminate()
        for process in self.processes.values():
            try:
                process.wait(15)
            except subprocess.TimeoutExpired:
                record("hang", command=process.args)
                process.kill()
