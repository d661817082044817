"""`silt logs`, what `silt run` reports, and usage."""

import os
import re
import subprocess
import sys

import psycopg
import pytest
from conftest import attempt, connect, fork, refusal, silt, silt_json, until

MIGRATE = """import os, sys, psycopg
psycopg.connect(os.environ['DATABASE_URL'], autocommit=True).execute(sys.argv[1])"""


def fail(branch, table):
    with connect(branch) as session, pytest.raises(psycopg.errors.UndefinedTable):
        session.execute(f"table {table}")


def test_the_log_is_followed_across_a_restart_and_outlives_the_fork(main):
    branch = fork(main, "pr")
    fail(branch, "first")
    command = [os.environ["SILT_BIN"], "logs", branch, "--follow"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as follower:
        try:
            assert any('"first" does not exist' in line for line in follower.stdout)
            silt("compute", "stop", branch)
            fail(branch, "second")
            assert any('"second" does not exist' in line for line in follower.stdout)
        finally:
            follower.kill()
    silt("branch", "delete", branch)
    log = silt("logs", branch)
    assert log.index('"first"') < log.index('"second"')

    fail(fork(main, "pr"), "third")
    until(lambda: '"third"' in silt("logs", branch))
    assert '"first"' not in silt("logs", branch) and '"third"' not in silt("logs", main)


def test_a_forks_only_token_reads_only_the_logs_of_its_own(tenant, main, forks_only):
    staging, own = fork(main, "staging"), f"{tenant}/own"
    silt("branch", "create", own, **forks_only)
    for branch in [staging, own]:
        fail(branch, "secret")
    for is_deleted in [False, True]:
        assert "forks-only" in refusal("logs", staging, **forks_only)
        until(lambda: "secret" in silt("logs", own, **forks_only))
        for branch in [] if is_deleted else [staging, own]:
            silt("branch", "delete", branch)


def test_run_shows_the_log_on_failure_and_the_time_on_request(main):
    def run(statement, *options):
        return attempt("run", main, *options, "--", sys.executable, "-c", MIGRATE, statement)

    failed = run("table absent")
    assert failed.returncode == 1 and "STATEMENT:  table absent" in failed.stderr
    assert run("select 1").stderr == ""
    report = run("create table numbers as select generate_series(1, 10000)", "--timing").stderr
    for step in ["fork", "command", "compute start", "waiting to commit", "delete"]:
        assert float(re.search(rf"{step} +([0-9.]+) ms", report)[1]) > 0, report
    assert int(re.search(r"(\d+) bytes of WAL", report)[1]) > 400_000


def test_usage_counts_each_branch_and_keeps_what_a_deleted_one_used(tenant, main):
    busy, unused = fork(main, "busy"), fork(main, "unused")
    with connect(busy) as session:
        session.execute("create table numbers as select generate_series(1, 50000)")
        awake = silt_json("usage", busy)
    assert awake["awake"] and awake["compute_seconds"] > 0
    silt("compute", "stop", busy)
    silt("branch", "upload", busy)
    used = silt_json("usage", busy)
    assert not used["awake"] and used["compute_seconds"] > awake["compute_seconds"]
    assert 2_000_000 < used["wal_bytes"] < 6_000_000 and used["stored_bytes"] > 100_000

    total = silt_json("usage", tenant)
    assert [branch["name"] for branch in total["branches"]] == ["busy", "main", "unused"]
    assert total["branches"][0] == used and silt_json("usage", unused)["wal_bytes"] == 0
    silt("branch", "delete", busy)
    until(lambda: silt_json("usage", tenant)["stored_bytes"] == 0)
    for figure in ["wal_bytes", "compute_seconds"]:
        until(lambda: silt_json("usage", tenant)[figure] == used[figure])
