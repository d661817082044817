"""A cluster with an operator's certificate for db.example.com and *.db.example.com."""

import os
import socket
import ssl
import subprocess
import tomllib
from pathlib import Path
from urllib.parse import urlparse

import psycopg
import pytest
from conftest import connect, node, silt, silt_json, until, value

PLAN = tomllib.loads((Path(os.environ["SILT_DIR"]) / "cluster.toml").read_text())
FILES = Path(PLAN["settings"]["SILT_PUBLIC_CERTIFICATE"]).parent
AUTHORITY = str(FILES / "authority.pem")


def verified(branch, host, **overrides):
    return connect(branch, host=host, hostaddr=PLAN["address"], sslmode="verify-full",
                   sslrootcert=AUTHORITY, channel_binding="require", **overrides)


def test_the_server_name_gives_the_branch_of_a_plain_user(tenant, main):
    with verified(main, "db.example.com") as app:
        app.execute("create role alice login password 'wonder'")
        port = app.info.port
    name = f"{tenant}--main.db.example.com"
    with verified(main, name, user="alice", password="wonder") as alice:
        assert value(alice, "select current_user") == "alice"
    with pytest.raises(psycopg.OperationalError, match="does not match"):
        verified(main, "db.example.org")

    outcome = node(f"""
        require('dns').lookup = (name, options, found) => options.all
            ? found(null, [{{address: '{PLAN["address"]}', family: 4}}])
            : found(null, '{PLAN["address"]}', 4);
        const client = new pg.Client({{enableChannelBinding: true, connectionString:
            'postgresql://alice:wonder@{name}:{port}/app?sslmode=verify-full&sslrootcert={AUTHORITY}'}});
        await client.connect();
        console.log((await client.query('select current_user')).rows[0].current_user);
        await client.end()""")
    assert outcome.stdout == "alice\n", outcome.stderr


def test_the_api_has_it_too_and_a_renewal_needs_no_restart(main):
    api = urlparse(silt_json("status")["url"].split(",")[0])

    def is_served():
        try:
            verified(main, "db.example.com").close()
            with socket.create_connection((api.hostname, api.port)) as plain:
                context = ssl.create_default_context(cafile=AUTHORITY)
                context.wrap_socket(plain, server_hostname="db.example.com").close()
        except (psycopg.OperationalError, ssl.SSLError):
            return False
        return True

    assert is_served()
    with verified(main, "db.example.com") as earlier:
        issue = Path(__file__).with_name("issue-certificate.sh")
        subprocess.run([issue, FILES, "sha256"], check=True, capture_output=True)
        until(is_served)
        assert value(earlier, "select 1") == 1
    assert AUTHORITY in silt("url", main, SILT_CA_FILE=AUTHORITY)
