"""Gives every test a connection to a fork of its own. `silt_fork` comes from pytest-silt."""

import psycopg
import pytest


@pytest.fixture
def database(silt_fork):
    with psycopg.connect(silt_fork.url, autocommit=True) as connection:
        yield connection
