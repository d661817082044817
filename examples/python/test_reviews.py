"""Each test changes the same table for good, and none sees another's changes."""

import pytest


def count(database):
    return database.execute("select count(*) from reviews").fetchone()[0]


@pytest.mark.parametrize("attempt", range(2))
def test_deleting_everything(database, attempt):
    assert count(database) > 0
    database.execute("delete from reviews")
    assert count(database) == 0


@pytest.mark.parametrize("default", [True, False])
def test_a_migration(database, default):
    database.execute(f"alter table reviews add column approved boolean not null default {default}")
    assert database.execute("select distinct approved from reviews").fetchall() == [(default,)]
