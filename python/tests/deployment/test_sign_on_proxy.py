"""Runs deploy/oauth2-proxy/dashboard.cfg between a validator and an OpenID Connect provider, all on loopback."""

import re
import secrets
import sys
import time
from contextlib import ExitStack
from pathlib import Path
from urllib.parse import parse_qs, urlsplit

import numpy as np
import requests
import trustme

import fedledger
from founded_consortium import found_consortium, start_process
from http_servers import reserve_address, wait_for_status

CONFIGURATION_PATH = Path(__file__).parents[3] / "deploy/oauth2-proxy/dashboard.cfg"
PUBLIC_HOST = "dashboard.north.example:7443"
SESSION_SECONDS = 15


def write_secrets():
    authority = trustme.CA()
    authority.cert_pem.write_to_path("authority.pem")
    certificate = authority.issue_cert("127.0.0.1")
    certificate.cert_chain_pems[0].write_to_path("certificate.pem")
    certificate.private_key_pem.write_to_path("key.pem")
    for name in ("client-secret", "cookie-secret"):
        Path(name).write_text(secrets.token_hex(16))


def test_only_the_group_reads_the_dashboard(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("REQUESTS_CA_BUNDLE", "authority.pem")
    write_secrets()
    fedledger.save_model({"weight": np.zeros(1, np.float32)}, "model")
    with ExitStack() as stack:
        provider, proxy, dashboard = (stack.enter_context(reserve_address()) for _ in range(3))
        stack.enter_context(found_consortium(tmp_path / "model", 4, dashboard_address=dashboard))
        stack.enter_context(start_process(sys.executable, "-m", "oidc_provider_mock", "-p", provider.split(":")[1]))
        wait_for_status(f"http://{provider}/.well-known/openid-configuration", 200)
        wait_for_status(f"http://{dashboard}/readyz", 200)
        configuration = CONFIGURATION_PATH.read_text()
        for example, actual in {
            "https://login.north.example": f"http://{provider}",
            PUBLIC_HOST: proxy,
            '":7443"': f'"{proxy}"',
            "127.0.0.1:7480": dashboard,
            '"15m"': f'"{SESSION_SECONDS}s"',
        }.items():
            assert example in configuration
            configuration = configuration.replace(example, actual)
        Path("dashboard.cfg").write_text(configuration)
        stack.enter_context(start_process("oauth2-proxy", "--config=dashboard.cfg"))
        url = f"https://{proxy}"
        wait_for_status(f"{url}/ping", 200)

        def sign_in(name, group):
            claims = {"email": f"{name}@north.example", "groups": [group]}
            requests.put(f"http://{provider}/users/{name}", json=claims, timeout=10).raise_for_status()
            session = requests.Session()
            form = session.get(url)
            assert form.url.startswith(f"http://{provider}/")
            # A provider may have the claim "groups" without such a scope.
            assert parse_qs(urlsplit(form.url).query)["scope"] == ["openid email profile"]
            return session, session.post(form.url, data={"sub": name})

        for path, expected in {"/": 302, "/metrics": 302, "/api/state": 401, "/api/receipt": 401}.items():
            assert requests.get(url + path, allow_redirects=False, timeout=10).status_code == expected

        outsider, page = sign_in("outsider", "radiology")
        assert page.status_code == 403 and outsider.get(f"{url}/api/state").status_code == 401

        operator, page = sign_in("operator", "fedledger-operators")
        assert page.status_code == 200 and "default-src 'none'" in page.headers["Content-Security-Policy"]
        assets = re.findall(r'(?:src|href)="([^"#]+)"', page.text)
        assert {operator.get(f"{url}/{name}", allow_redirects=False).status_code for name in assets} == {200}
        cookies = operator.cookies.get_dict()
        state = requests.get(f"{url}/api/state", headers={"Host": PUBLIC_HOST}, cookies=cookies, timeout=10)
        assert state.status_code == 200 and '"h0"' in state.text

        operator.get(f"{url}/oauth2/sign_out", allow_redirects=False)
        assert operator.get(f"{url}/api/state").status_code == 401

        former, page = sign_in("former", "fedledger-operators")
        assert page.status_code == 200
        cookies = former.cookies.get_dict()
        time.sleep(SESSION_SECONDS + 1)
        assert requests.get(f"{url}/api/state", cookies=cookies, timeout=10).status_code == 401
        assert sign_in("former", "radiology")[1].status_code == 403
