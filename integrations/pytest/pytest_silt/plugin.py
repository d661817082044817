"""The options and the fixtures. Nothing is asked of the cluster until a fork is needed."""

from __future__ import annotations

import functools
import os
from collections.abc import Generator, Iterator
from typing import Any

import pytest

from .api import Client, Fork, SiltError

PARENT_HELP = "the branch to fork, as TENANT/BRANCH (or set SILT_PARENT)"
EXPORT_HELP = "put the URL of the worker's fork in this variable, before any conftest.py is loaded"


class Run:
    """The forks of one process: pytest itself, or one worker of pytest-xdist."""

    def __init__(self, config: pytest.Config) -> None:
        self.config = config
        self.failed_tests: set[str] = set()

    def option(self, name: str) -> str:
        given = getattr(self.config.known_args_namespace, name, None)
        return str(given or self.config.getini(name))

    @property
    def parent(self) -> str:
        """The fork of `silt run` outranks pytest.ini, since that run's token can fork no other."""
        given = self.config.known_args_namespace.silt_parent or os.environ.get("SILT_PARENT")
        if parent := given or os.environ.get("SILT_BRANCH") or self.option("silt_parent"):
            return str(parent)
        raise SiltError("name the branch to fork with --silt-parent, silt_parent or SILT_PARENT")

    @functools.cached_property
    def client(self) -> Client:
        client = Client()
        self.config.add_cleanup(client.close)
        return client

    @functools.cached_property
    def worker_fork(self) -> Fork:
        return self.client.fork(self.parent)


RUN = pytest.StashKey[Run]()


def run_of(config: pytest.Config) -> Run:
    return config.stash.setdefault(RUN, Run(config))


def pytest_addoption(parser: pytest.Parser) -> None:
    group = parser.getgroup("silt")
    group.addoption("--silt-parent", metavar="TENANT/BRANCH", help=PARENT_HELP)
    group.addoption("--silt-export", metavar="VARIABLE", help=EXPORT_HELP)
    group.addoption("--silt-keep-failed", action="store_true", help="keep a failed test's fork for an hour")
    parser.addini("silt_parent", PARENT_HELP)
    parser.addini("silt_export", EXPORT_HELP)


@pytest.hookimpl(tryfirst=True)
def pytest_load_initial_conftests(early_config: pytest.Config) -> None:
    """Early enough for settings that are read on import, as Django's are."""
    run, given = run_of(early_config), early_config.known_args_namespace
    if (variable := run.option("silt_export")) and not (given.help or given.version):
        try:
            os.environ[variable] = run.worker_fork.url
        except SiltError as error:
            raise pytest.UsageError(f"silt: {error}") from None


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item: pytest.Item) -> Generator[None, Any, None]:
    report = (yield).get_result()
    fork = getattr(item, "funcargs", {}).get("silt_fork")
    if fork and report.failed and report.when != "teardown" and item.config.option.silt_keep_failed:
        run_of(item.config).failed_tests.add(item.nodeid)
        report.sections.append(("Silt", f"Its fork is kept for up to an hour: silt psql {fork.path}"))


@pytest.fixture(scope="session")
def silt_worker_fork(pytestconfig: pytest.Config) -> Fork:
    """One fork for all the tests of this process. Under pytest-xdist, each worker has its own."""
    return run_of(pytestconfig).worker_fork


@pytest.fixture(scope="session")
def silt_parent(pytestconfig: pytest.Config) -> str:
    """The TENANT/BRANCH that `silt_fork` forks. Override it to migrate or seed only once."""
    return run_of(pytestconfig).parent


@pytest.fixture
def silt_fork(request: pytest.FixtureRequest, silt_parent: str) -> Iterator[Fork]:
    """A fork for this test alone, with `url` and `path`."""
    run = run_of(request.config)
    fork = run.client.fork(silt_parent)
    yield fork
    run.client.release(fork, keep=request.node.nodeid in run.failed_tests)
