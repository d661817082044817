"""Runs under `silt run --give-token`, whose fork has ten orders left."""

import os

import psycopg
import pytest


@pytest.mark.parametrize("_turn", range(6))
def test_each_test_has_all_the_rows(silt_fork, _turn):
    with psycopg.connect(silt_fork.url) as connection:
        assert connection.execute("delete from orders").rowcount == 10


def test_the_workers_fork_is_exported(silt_worker_fork):
    assert os.environ["WORKERS_URL"] == silt_worker_fork.url
    assert silt_worker_fork.path != os.environ["SILT_BRANCH"]
    assert silt_worker_fork.url not in repr(silt_worker_fork)
