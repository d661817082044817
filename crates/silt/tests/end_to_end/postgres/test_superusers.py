"""A superuser on forks, which can run any code inside its sandbox."""

import glob
import os
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from conftest import ask, attempt, connect, fork, refusal, silt, silt_json, value


def cache_files_held_by(branch):
    """The host's page cache files that the branch's postmaster has open."""
    pid = silt_json("compute", "show", branch)["pid"]
    targets = [os.readlink(link) for link in glob.glob(f"/proc/{pid}/fd/*")]
    assert any("scratch" in target for target in targets)
    return [target for target in targets if "page-cache" in target]


def test_only_the_tenant_allows_it_and_only_on_new_forks(tenant, main, forks_only):
    earlier = fork(main, "earlier")
    allow = ["tenant", "update", tenant, "--superuser-on-forks", "on"]
    assert "forks-only" in refusal(*allow, **forks_only)
    own = {"SILT_TOKEN": silt("token", "create", "--tenant", tenant)}
    assert "operator" in refusal(*allow, "--branches-max", "99999", **own)
    silt(*allow, **own)

    later = fork(main, "later")
    assert [ask(it, "show is_superuser") for it in [main, earlier, later]] == ["off", "off", "on"]
    silt("branch", "reset", earlier)
    assert ask(earlier, "show is_superuser") == "on"
    with connect(later) as session:
        # As Rails loads its fixtures.
        session.execute("create table a (id int primary key); create table b (id int references a)")
        session.execute("alter table b disable trigger all; insert into b values (7)")


def test_it_sees_nothing_of_siblings_or_of_the_parent_s_later_writes(tenant, main):
    production = connect(main)
    production.execute("create table notes as select 'before' as note")
    ordinary = fork(main, "ordinary")
    silt("tenant", "update", tenant, "--superuser-on-forks", "on")
    hostile = fork(main, "hostile")
    silt("tenant", "update", tenant, "--superuser-on-forks", "off")
    production.execute("update notes set note = 'later'")
    # This brings the later page into the host's cache of the parent.
    with connect(fork(main, "sibling")) as sibling:
        assert value(sibling, "table notes") == "later"
        sibling.execute("update notes set note = 'sibling'")

    assert ask(ordinary, "table notes") == "before" and cache_files_held_by(ordinary)
    # A superuser can leave itself a way back, so its forks count as having one too.
    assert ask(hostile, "table notes") == "before"
    for branch in [hostile, fork(hostile, "grandchild")]:
        with connect(branch) as session:
            page = value(session, "select pg_read_binary_file(pg_relation_filepath('notes'))")
            assert b"before" in page and b"later" not in page and b"sibling" not in page
            assert not cache_files_held_by(branch)
            with pytest.raises(psycopg.Error):
                session.execute(f"copy notes from program 'ls {os.environ['SILT_DIR']}/compute-1'")


def test_its_word_on_a_setting_counts_for_no_other_branch(tenant, main, forks_only):
    silt("tenant", "update", tenant, "--superuser-on-forks", "on")
    silt("branch", "create", branch := f"{tenant}/pr", **forks_only)
    silt("tenant", "update", tenant, "--superuser-on-forks", "off")
    with connect(branch, dbname="postgres") as session:
        # A trial asks these views. The first lies, and the last stalls.
        session.execute("""set allow_system_table_mods = on;
            alter view pg_settings rename to true_settings;
            create view pg_catalog.pg_settings as select name, 'user' as context from true_settings;
            alter view pg_file_settings rename to true_file_settings;
            create view pg_catalog.pg_file_settings as select '' as name, '' as sourcefile, '' as error
                union all select '', it::text, '' from pg_sleep(10) as it""")
    with ThreadPoolExecutor() as pool:
        change = pool.submit(attempt, "branch", "set", branch, "allow_system_table_mods=on", **forks_only)
        time.sleep(3)
        silt("branch", "delete", branch, **forks_only)
        silt("branch", "create", branch, **forks_only)
        change.result()
    assert [ask(branch, f"show {it}") for it in ["is_superuser", "allow_system_table_mods"]] == ["off"] * 2
