"""Checks the manifests against the API's schemas, and runs their command lines as processes."""

import subprocess
from pathlib import Path

import kubernetes_validate
import numpy as np
import pytest
import requests
import yaml

import fedledger
from founded_consortium import found_consortium, start_process
from http_servers import reserve_address, wait_for_status

MANIFEST_DIRECTORY = Path(__file__).parents[3] / "deploy/kubernetes"


def load_resources(name):
    return list(yaml.safe_load_all((MANIFEST_DIRECTORY / f"{name}.yaml").read_text()))


def load_container(role):
    return load_resources(role)[0]["spec"]["template"]["spec"]["containers"][0]


@pytest.mark.parametrize("version", ["1.33", "1.37"])
@pytest.mark.parametrize("name", ["common", "setup", "validator", "gateway"])
def test_manifest_matches_the_schema(name, version):
    for resource in load_resources(name):
        assert kubernetes_validate.validate(resource, version, strict=True) == version
        resource["spec"]["unknownField"] = 1
        with pytest.raises(kubernetes_validate.ValidationError, match="unknownField"):
            kubernetes_validate.validate(resource, version, strict=True)


@pytest.mark.parametrize("role", ["validator", "gateway"])
def test_references_resolve_and_only_the_ledger_is_exposed(role):
    *claims, service, policy = load_resources("common")
    template = load_resources(role)[0]["spec"]["template"]
    container = load_container(role)
    ports = {port["name"]: port["containerPort"] for port in container["ports"]}
    assert service["spec"]["selector"] == policy["spec"]["podSelector"]["matchLabels"] == template["metadata"]["labels"]
    assert {port["port"]: ports[port["targetPort"]] for port in service["spec"]["ports"]} == {7400: 7400, 7401: 7401}
    assert [ports[port["port"]] for port in policy["spec"]["ingress"][0]["ports"]] == [7400, 7401]
    for probe in ("startupProbe", "livenessProbe", "readinessProbe"):
        assert f"--probe-address=:{ports[container[probe]['httpGet']['port']]}" in container["args"]
    setup = load_resources("setup")[0]["spec"]
    claim_names = [volume["persistentVolumeClaim"]["claimName"] for volume in setup["volumes"][:2]]
    assert claim_names == [claim["metadata"]["name"] for claim in claims]
    assert [template["spec"][key] for key in ("volumes", "securityContext")] == [
        setup["volumes"],
        setup["securityContext"],
    ]


def test_command_lines_answer_their_probes(tmp_path, monkeypatch):
    def run_command(arguments):
        subprocess.run(["fedledger", *arguments.split()], check=True, timeout=120)

    def check_probes(role, address, is_ready):
        container = load_container(role)
        for probe, expected in (("livenessProbe", 200), ("readinessProbe", 200 if is_ready else 503)):
            wait_for_status(f"http://{address}{container[probe]['httpGet']['path']}", expected)
        assert requests.get(f"http://{address}/api/state", timeout=10).status_code == 404

    def start_container(role, address):
        return start_process("fedledger", *(word.replace(":7481", address) for word in load_container(role)["args"]))

    def disable_dashboard(role):
        path = Path(role, "config.toml")
        path.write_text(path.read_text().replace("127.0.0.1:7480", ""))

    monkeypatch.chdir(tmp_path)
    fedledger.save_model({"weight": np.zeros(1, np.float32)}, "model")
    with (
        found_consortium(tmp_path / "model", 4) as (workstation, *_),
        reserve_address() as address,
        reserve_address() as probe_address,
    ):
        root = workstation.parent
        flags = f"--address {address} --listen-address {address}"
        genesis = root / "genesis.json"
        fingerprint = subprocess.check_output(["fedledger", "genesis", "fingerprint", genesis], text=True)
        run_command("encryption init fedledger.key")
        monkeypatch.setenv(load_container("validator")["env"][0]["name"], str(tmp_path / "fedledger.key"))

        # A validator that no quorum has admitted is alive, but not ready.
        run_command(f"hospital init --directory validator --name applicant {flags}")
        run_command(f"genesis install {genesis} --directory validator --fingerprint {fingerprint}")
        disable_dashboard("validator")
        with start_container("validator", probe_address):
            check_probes("validator", probe_address, is_ready=False)

        run_command(f"gateway init --directory gateway --hospital h0 --genesis {genesis} {flags}")
        disable_dashboard("gateway")
        with start_container("gateway", probe_address):
            check_probes("gateway", probe_address, is_ready=False)
            run_command(f"gateway enroll gateway/standby.json --directory {root / 'h0'} --wait")
            check_probes("gateway", probe_address, is_ready=True)
