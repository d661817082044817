"""A cluster with TLS and no certificate but its own."""

import json
import os
import socket
import ssl
import struct
import subprocess
import threading
from pathlib import Path
from urllib.error import HTTPError
from urllib.parse import urlparse
from urllib.request import Request, urlopen

import pytest
from conftest import PATIENCE_SECONDS, ask, fork, node, silt, silt_json

QUERY = """const client = new pg.Client({connectionString: %s, enableChannelBinding: true});
    await client.connect();
    console.log((await client.query('select current_user')).rows[0].current_user);
    await client.end()"""


def test_node_postgres_takes_the_url_as_it_is(main):
    for outcome in [
        node(QUERY % repr(silt("url", main))),
        node(QUERY % repr(silt("branch", "create", main.replace("/main", "/pr"), "--start"))),
        node(QUERY % "process.env.DATABASE_URL", os.environ["SILT_BIN"], "run", main, "--"),
    ]:
        assert outcome.stdout == "app\n", outcome.stderr


def test_verify_full_with_channel_binding(main):
    assert ask(main, "select 1", sslmode="verify-full", channel_binding="require") == 1


def test_a_diff_gives_no_password_to_an_impostor_at_the_gateway_s_address(tenant, main, tmp_path):
    secrets = Path(os.environ["SILT_DIR"]) / "secrets"
    api = silt_json("status")["url"].split(",")[0]
    token = (secrets / "operator.token").read_text().strip()
    request = Request(f"{api}/v1/tenants/{tenant}/branches/pr/diff", headers={"Authorization": f"Bearer {token}"})
    trusting = ssl.create_default_context(cafile=secrets / "authority.pem")
    gateway = urlparse(silt("url", fork(main, "pr")))
    assert json.load(urlopen(request, context=trusting))["same"]

    subprocess.run([Path(__file__).with_name("issue-certificate.sh"), tmp_path, "sha256"], check=True)
    forged = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    forged.load_cert_chain(tmp_path / "server.pem", tmp_path / "server.key")
    answers = []

    def ask_for_the_password(listener):
        with listener, listener.accept()[0] as plain:
            plain.recv(8)
            plain.sendall(b"S")
            with forged.wrap_socket(plain, server_side=True) as client:
                client.recv(10_000)
                client.sendall(b"R" + struct.pack("!ii", 8, 3))
                answers.append(client.recv(10_000))

    silt("node", "stop", "--kill", "gateway-1")
    try:
        listener = socket.create_server((gateway.hostname, gateway.port))
        listener.settimeout(PATIENCE_SECONDS)
        (impostor := threading.Thread(target=ask_for_the_password, args=[listener])).start()
        with pytest.raises(HTTPError):
            urlopen(request, context=trusting)
        impostor.join()
    finally:
        silt("node", "start", "gateway-1")
    assert len(answers) == 1 and not answers[0].startswith(b"p"), answers
