"""`silt branch set`. Computes here stop after two idle seconds."""

import psycopg
import pytest
from conftest import ask, compute_id, connect, fork, refusal, silt, silt_json, until, value

SHOWN = """select array[current_setting('max_connections'), current_setting('shared_buffers'),
    current_setting('work_mem'), coalesce(current_setting('pg_stat_statements.max', true), '')]"""


def test_settings_last_and_forks_inherit_them(main):
    earlier = fork(main, "earlier")
    with connect(main) as session:
        silt("branch", "set", main, "max_connections=150", "shared_buffers=64MB", "work_mem=9MB",
             "shared_preload_libraries=pg_stat_statements")
        with pytest.raises(psycopg.OperationalError):
            session.execute("select 1")
    wanted = ["150", "64MB", "9MB", "5000"]
    assert ask(main, SHOWN) == wanted
    silt("compute", "stop", main, "--kill")
    assert ask(main, SHOWN) == wanted
    assert ask(earlier, SHOWN) == ["100", "128MB", "4MB", ""]
    # The second takes a spare that the first has left.
    for name in ["one", "two"]:
        assert ask(fork(main, name), SHOWN) == wanted
    with connect(main, "--at", silt("lsn", main)) as past:
        assert value(past, SHOWN) == wanted

    url = silt("url", main)
    sessions = [psycopg.connect(url) for _ in range(120)]
    for session in sessions:
        session.close()
    silt("branch", "set", main, "--unset", "max_connections", "--unset", "work_mem")
    assert ask(main, SHOWN) == ["100", "64MB", "4MB", "5000"]


def test_a_reload_ends_no_session(main):
    with connect(main) as session:
        changed = silt_json("branch", "set", main, "log_lock_waits=on", r"app.motto=it's \ fine")
        assert not changed["restarted"]
        until(lambda: value(session, "show log_lock_waits") == "on")
        assert value(session, "show app.motto") == r"it's \ fine"
        pending = silt_json("branch", "set", main, "max_connections=50", "--no-restart")
        assert pending["restart_pending"] and value(session, "show max_connections") == "100"


def test_a_bad_value_is_refused_and_changes_nothing(main, forks_only):
    for setting, reason in [
        ("max_connections=501", "from 10 to 500"),
        ("shared_buffers=1TB", "shared_buffers"),
        ("size=1TiB", "size"),
        ("shared_preload_libraries=/tmp/mine.so", "is not one of"),
        ("work_mem=lots", "invalid value"),
        ("timezone=Mars/Olympus", "invalid value"),
        ("log_statement=some", "log_statement"),
        ("no_such_setting=1", "no such setting"),
        ("include=/etc/passwd", "no such setting"),
        ("plperl.on_init=1", "no such setting"),
        ("fsync=off", "cannot be set"),
        ("restore_command=id", "cannot be set"),
        ("session_preload_libraries=x", "cannot be set"),
        ("local_preload_libraries=x", "cannot be set"),
        ("log_min_messages=panic", "cannot be set"),
        ("work_mem=1MB'\nfsync='off", "one line"),
    ]:
        assert reason in refusal("branch", "set", main, "statement_timeout=1h", setting)
    assert silt_json("branch", "set", main)["settings"] == {}
    assert ask(main, "show statement_timeout") == "0"

    own = main.replace("/main", "/own")
    silt("branch", "create", own, **forks_only)
    silt("branch", "set", own, "work_mem=8MB", **forks_only)
    for branch, setting in [(main, "work_mem=8MB"), (own, "size=32GiB"), (own, "KEEP_AWAKE=on")]:
        assert "forks-only" in refusal("branch", "set", branch, setting, **forks_only)


def test_size_and_keep_awake_are_a_branch_s_own(main):
    silt("branch", "set", main, "size=1GiB", "keep_awake=on")
    until(lambda: compute_id(main))
    assert ask(main, "show shared_buffers") == "256MB"
    kept, child = compute_id(main), fork(main, "child")
    assert ask(child, "show shared_buffers") == "128MB"
    # The fork fell idle later, and has stopped.
    until(lambda: not compute_id(child))
    assert compute_id(main) == kept

    silt("compute", "stop", main, "--kill")
    until(lambda: compute_id(main) not in [None, kept])
    host = silt_json("compute", "show", main)["host"]
    silt("node", "stop", host, "--kill")
    until(lambda: compute_id(main))
    silt("node", "start", host)
    silt("branch", "set", main, "keep_awake=off")
    until(lambda: not compute_id(main))


def test_alter_system_says_that_it_will_not_last(main):
    with connect(main, "--admin") as admin:
        notices = []
        admin.add_notice_handler(lambda it: notices.append((it.message_primary, it.message_hint)))
        admin.execute("alter system set work_mem = '7MB'")
        [(message, hint)] = notices
        assert "will not last" in message and "silt branch set" in hint
