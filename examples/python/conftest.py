"""Gives every test a fork of its own, so that tests can commit, and can run in any order.

Needs SILT_URL, SILT_TOKEN and SILT_TENANT, and SILT_CA_FILE if the cluster uses TLS.
"""

import json
import os
import ssl
import urllib.request
import uuid

import psycopg
import pytest


def call(method, path, body=None):
    request = urllib.request.Request(
        f"{os.environ['SILT_URL']}/v1/tenants/{os.environ['SILT_TENANT']}/{path}",
        method=method,
        data=body and json.dumps(body).encode(),
        headers={
            "Authorization": f"Bearer {os.environ['SILT_TOKEN']}",
            "Content-Type": "application/json",
        },
    )
    trust = ssl.create_default_context(cafile=os.environ.get("SILT_CA_FILE"))
    with urllib.request.urlopen(request, context=trust) as reply:
        return json.load(reply)


@pytest.fixture
def database():
    name = f"test-{uuid.uuid4().hex}"
    # The time to live removes the fork even if this process is killed.
    branch = call("POST", "branches", {"name": name, "from": "main", "ttl_seconds": 3600})
    with psycopg.connect(branch["url"], autocommit=True) as connection:
        yield connection
    call("DELETE", f"branches/{name}")
