"""What the tests in this folder share. `mod.rs` gives them a cluster."""

import json
import os
import subprocess
import time
from pathlib import Path

import psycopg
import pytest

PATIENCE_SECONDS = 120


def attempt(*words, **variables):
    command = [os.environ["SILT_BIN"], *words]
    return subprocess.run(command, env=os.environ | variables, text=True, capture_output=True)


def silt(*words, **variables):
    """What a command that must succeed prints."""
    outcome = attempt(*words, **variables)
    assert outcome.returncode == 0, outcome.stderr
    return outcome.stdout.strip()


def silt_json(*words, **variables):
    return json.loads(silt("--json", *words, **variables))


def refusal(*words, **variables):
    """The complaint of a command that must fail."""
    outcome = attempt(*words, **variables)
    assert outcome.returncode != 0, outcome.stdout
    return outcome.stderr


def connect(branch, *options, **overrides):
    return psycopg.connect(silt("url", branch, *options), autocommit=True, **overrides)


def value(session, query, *parameters):
    return session.execute(query, parameters or None).fetchone()[0]


def ask(branch, query, **overrides):
    """The answer to one query, in a session of its own."""
    with connect(branch, **overrides) as session:
        return value(session, query)


def fork(parent, name):
    tenant, parent = parent.split("/")
    silt("branch", "create", f"{tenant}/{name}", "--from", parent)
    return f"{tenant}/{name}"


def compute_id(branch):
    """None while the branch is asleep."""
    outcome = attempt("--json", "compute", "show", branch)
    return json.loads(outcome.stdout)["id"] if outcome.returncode == 0 else None


def until(holds):
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not holds():
        assert time.monotonic() < deadline
        time.sleep(0.1)


@pytest.fixture
def tenant():
    name = f"t{os.urandom(4).hex()}"
    silt("tenant", "create", name)
    return name


@pytest.fixture
def main(tenant):
    return f"{tenant}/main"


@pytest.fixture
def forks_only(tenant):
    """The variables that give `silt` a forks-only token."""
    return {"SILT_TOKEN": silt("token", "create", "--tenant", tenant, "--forks-only")}


def node(script, *prefix):
    """Runs JavaScript in which `pg` is node-postgres. `prefix` is a command to run it under."""
    modules = Path(__file__).parents[5] / "examples/node/node_modules"
    command = [*prefix, "node", "-e", f"const pg = require('pg'); (async () => {{ {script} }})()"]
    variables = os.environ | {"NODE_PATH": str(modules)}
    return subprocess.run(command, env=variables, text=True, capture_output=True)
