"""Roles' own passwords, and plain user names."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from conftest import compute_id, connect, fork, node, silt, silt_json, value

ROLES = """create role alice login password 'wonder'; create role bob login password 'builder';
    create table notes (owner name); insert into notes values ('alice'), ('bob');
    alter table notes enable row level security; grant select on notes to public;
    create policy own on notes using (owner = current_user)"""


def log_in(branch, role, password):
    return connect(branch, user=f"{role}.{branch.replace('/', '.')}", password=password)


def opens(branch, role, password):
    try:
        log_in(branch, role, password).close()
    except psycopg.OperationalError as error:
        assert "authentication failed" in str(error) or "log in" in str(error), error
        return False
    return True


def change(branch, statement, *options):
    with connect(branch, *options) as session:
        session.execute(statement)


@pytest.fixture(autouse=True)
def roles(main):
    change(main, ROLES)


@pytest.mark.parametrize("is_asleep", [False, True])
def test_a_password_opens_its_role_and_no_other(main, is_asleep):
    def after(statement, role, password):
        change(main, statement)
        if is_asleep:
            silt("compute", "stop", main, "--kill")
        is_open = opens(main, role, password)
        assert is_open or not (is_asleep and compute_id(main)), "a refusal woke the branch"
        return is_open

    assert after("select", "alice", "wonder")
    with log_in(main, "alice", "wonder") as alice:
        assert alice.execute("table notes").fetchall() == [("alice",)]
    for other in ["bob", "app", "admin", "nobody"]:
        assert not after("select", other, "wonder")
    assert not after("alter role alice password 'land'", "alice", "wonder")
    assert after("begin; alter role alice password 'never'; rollback", "alice", "land")
    assert not after("alter role alice valid until '2020-01-01'", "alice", "land")
    assert after("alter role alice valid until '2999-01-01'", "alice", "land")
    assert not after("alter role alice nologin", "alice", "land")
    assert not after("alter role bob password null", "bob", "builder")
    change(main, "create role root login superuser password 'toor'", "--admin")
    change(main, "vacuum full pg_authid", "--admin")
    assert not after("select", "root", "toor")
    assert after("alter role alice login", "alice", "land")


def test_the_branch_s_password_still_opens_a_role_that_may_log_in(main):
    with connect(main) as owner:
        password = owner.info.password
        assert opens(main, "alice", password)
        owner.execute("alter role alice valid until '2020-01-01'")
        assert not opens(main, "alice", password)
    past = silt("url", main, "--at", silt("lsn", main)).replace("//app.", "//bob.")
    psycopg.connect(past).close()
    with pytest.raises(psycopg.OperationalError, match="authentication failed"):
        psycopg.connect(past, password="builder")


def test_guessing_wakes_nothing_and_keeps_nothing_awake(main):
    child = fork(main, "child")
    silt("compute", "stop", main)
    used = silt_json("usage", main.split("/")[0])["compute_seconds"]
    guesses = [(it, role, str(n)) for n in range(8) for it in [main, child] for role in ["bob", "x"]]
    with ThreadPoolExecutor(8) as pool:
        assert not any(pool.map(lambda guess: opens(*guess), guesses))
    assert silt_json("usage", main.split("/")[0])["compute_seconds"] == used


def test_production_s_passwords_open_no_fork_unless_the_tenant_says_so(tenant, main):
    child = fork(main, "child")
    assert not opens(child, "alice", "wonder")
    change(child, "alter role alice connection limit 9; alter role bob rename to robert")
    assert not opens(child, "alice", "wonder") and not opens(child, "robert", "builder")
    before = silt("lsn", child)
    change(child, "alter role alice password 'mine'")
    assert opens(child, "alice", "mine") and not opens(main, "alice", "mine")
    assert not opens(fork(child, "grandchild"), "alice", "mine")
    silt("branch", "restore", child, "--at", before)
    assert not opens(child, "alice", "wonder") and not opens(child, "alice", "mine")

    silt("tenant", "update", tenant, "--passwords-on-forks", "on")
    assert opens(child, "alice", "wonder")
    silt("tenant", "update", tenant, "--passwords-on-forks", "off")
    assert not opens(child, "alice", "wonder")
    # Production's own past is no fork.
    silt("branch", "restore", main, "--at", silt("lsn", main))
    assert opens(main, "alice", "wonder")


def test_options_name_the_branch_for_a_plain_user(main):
    change(main, "alter role app password 'own'")
    options = f"-c silt.branch={main}"
    for role, password in [("alice", "wonder"), ("app", "own")]:
        with connect(main, user=role, password=password, options=options) as session:
            assert value(session, "select current_user") == role
            host, port = session.info.host, session.info.port
    outcome = node(f"""
        const client = new pg.Client({{host: '{host}', port: {port}, database: 'app',
            user: 'bob', password: 'builder', options: '{options}'}});
        await client.connect();
        console.log((await client.query('table notes')).rows[0].owner);
        await client.end()""")
    assert outcome.stdout == "bob\n", outcome.stderr


def test_a_running_compute_takes_own_passwords_without_a_controller(main):
    owner = connect(main)
    url = silt("url", main).replace("//app.", "//alice.")
    psycopg.connect(url, password="wonder").close()
    controllers = [it["name"] for it in silt_json("status")["nodes"] if it["role"] == "controller"]
    for name in controllers:
        silt("node", "stop", name, "--kill")
    try:
        psycopg.connect(url, password="wonder").close()
        # The gateway remembers the old one, but the host knows better.
        owner.execute("alter role alice password 'land'")
        with pytest.raises(psycopg.OperationalError, match="has changed"):
            psycopg.connect(url, password="wonder")
        # The right password is told to retry, and not that it is wrong.
        with pytest.raises(psycopg.OperationalError, match="cannot be checked now"):
            psycopg.connect(url, password="land")
    finally:
        for name in controllers:
            silt("node", "start", name)
