"""The TCP interface over TLS, with the certificate that docs/settings.md says to make."""

import socket
import subprocess

import pytest
from rig import BINARY

from embermesh import Node, Outgoing, Refused, Unreachable

TLS = "tls = { certificate = 'node.pem', key = 'node.key' }"


def certify(folder, name):
    command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 3650 -subj /CN=post"
    command += f" -addext subjectAltName=IP:127.0.0.1 -keyout {name}.key -out {name}.pem"
    subprocess.run(command.split(), cwd=folder, check=True, capture_output=True)
    return folder / f"{name}.pem"


@pytest.fixture
def served(rig):
    rig.enrol()
    own, other = certify(rig.home(1), "node"), certify(rig.home(1), "other")
    rig.start(1, tcp=TLS)
    return f"127.0.0.1:{rig.console_port}", own, other


def test_the_python_client_believes_only_its_authorities(rig, served):
    address, own, other = served
    # A client that never shakes hands holds up no other.
    with socket.create_connection(("127.0.0.1", rig.console_port)):
        node = Node(f"https://{address}/", token=rig.token, authorities=own)
        assert node.trace(node.send(Outgoing(to=2, body="x" * 50_000)))["state"] == "accepted"
    for host, authorities in [(address, other), (address, None), (f"localhost:{rig.console_port}", own)]:
        with pytest.raises(Unreachable, match="CERTIFICATE_VERIFY_FAILED"):
            Node(f"https://{host}", token=rig.token, authorities=authorities).status()
    with pytest.raises(Refused, match="token"):
        Node(f"https://{address}", token="wrong", authorities=own).status()
    with pytest.raises(Refused, match="use https://"):
        Node(address, token=rig.token).status()
    with pytest.raises(ValueError, match="write https://"):
        Node(address, token=rig.token, authorities=own)


def test_the_commands_believe_only_their_authorities(rig, served):
    address, own, other = served
    (rig.folder / "photograph").write_bytes(bytes(3_000_000))

    def run(words):
        command = [BINARY, *words.split(), "--token-file", rig.home(1) / "token"]
        done = subprocess.run(command, cwd=rig.folder, capture_output=True, text=True, check=False)
        return done.returncode, done.stdout + done.stderr

    assert run(f"send --to 2 --file photograph --tcp https://{address} --authorities {own}")[0] == 0
    for options, cause in [
        (f"https://{address} --authorities {other}", "invalid peer certificate"),
        (f"https://{address}", "invalid peer certificate"),
        (f"https://localhost:{rig.console_port} --authorities {own}", "not valid for name"),
        (address, "use https://"),
        (f"{address} --authorities {own}", "write --tcp https://"),
    ]:
        code, said = run(f"status --tcp {options}")
        assert code == 1 and cause in said, said


def test_check_names_a_key_that_is_not_the_certificates(rig, served):
    settings = rig.home(1) / "node.toml"
    settings.write_text(settings.read_text().replace("node.key", "other.key"))
    done = subprocess.run([BINARY, "check", "--settings", settings], capture_output=True, text=True, check=False)
    assert done.returncode == 1 and "other.key: cannot be used with" in done.stderr
