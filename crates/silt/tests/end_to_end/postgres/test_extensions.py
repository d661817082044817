"""The operator's list of extensions, pg_cron, and dblink."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from conftest import ask, connect, fork, silt, until, value
from psycopg import errors

# PostGIS has its own test, below. Debian 12 packages no pgvector.
LISTED = """amcheck autoinc bloom dblink earthdistance insert_username intagg moddatetime
    pg_buffercache pg_prewarm pg_stat_statements pgrowlocks pgstattuple postgres_fdw sslinfo"""


def test_app_creates_what_is_listed_and_nothing_else(main):
    silt("branch", "set", main, "shared_preload_libraries=pg_stat_statements")
    with connect(main) as app:
        for name in LISTED.split() + ["pgcrypto"]:
            app.execute(f"create extension {name} cascade")
        app.execute("select pg_stat_statements_reset()")
        app.execute("select 6 * 7")
        assert value(app, "select calls from pg_stat_statements where query ~ '^select .1 . .2'") == 1
        for name in ["file_fdw", "pageinspect", "pg_surgery"]:
            with pytest.raises(errors.InsufficientPrivilege):
                app.execute(f"create extension {name}")
        with pytest.raises(errors.InsufficientPrivilege):
            app.execute("select dblink_connect_u('dbname=app')")
        app.execute("drop extension bloom")


def test_postgis(main):
    with connect(main) as app:
        with pytest.raises(errors.InsufficientPrivilege):
            app.execute("create extension postgis version unpackaged")
        with app.transaction():
            app.execute("create extension postgis_raster cascade")
            assert value(app, "show search_path") != "pg_catalog, pg_temp"
        app.execute("insert into spatial_ref_sys (srid) values (990000)")
        with pytest.raises(errors.InsufficientPrivilege):
            app.execute("alter extension postgis update to \"%snext\"" % value(
                app, "select extversion from pg_extension where extname = 'postgis'"))
    with connect(fork(main, "child")) as app:
        assert value(app, "select st_distance(st_point(0, 0), st_point(3, 4))") == 5


def test_a_script_runs_nothing_that_app_has_planted(main):
    # earthdistance's script calls cube_dim(cube), which a function for its own domain outranks.
    plant = "create function cube_dim(int) returns int return 0"
    with connect(main) as app, connect(main) as accomplice:
        app.execute("create extension cube")
        for planted in [plant, "create operator === (function = int4eq, leftarg = int, rightarg = int)"]:
            with pytest.raises(errors.InsufficientPrivilege, match="as a superuser"):
                app.execute(f"{planted}; create extension earthdistance")
        with pytest.raises(errors.InsufficientPrivilege, match="as a superuser"):
            app.execute("""create schema own; create view own.cube as select;
                create extension earthdistance schema own""")
        with accomplice.transaction():
            accomplice.execute(plant)
            with pytest.raises(errors.LockNotAvailable):
                app.execute("create extension earthdistance")
        with pytest.raises(errors.RaiseException, match="READ COMMITTED"):
            app.execute("set transaction isolation level serializable; create extension earthdistance")
        app.execute("drop function cube_dim(int); create function mine() returns int return 0")
        app.execute("create extension earthdistance")


def test_a_schema_that_is_renamed_away_and_back_is_checked(main):
    with connect(main) as app, connect(main) as accomplice, ThreadPoolExecutor() as pool:
        app.execute("create schema own; create function own.format(text, name) returns text return ''")
        has_begun = f"select backend_xid is not null from pg_stat_activity where pid = {app.info.backend_pid}"
        # Postgres has found the schema by now, and takes a while to parse PostGIS's script.
        create = pool.submit(app.execute, "create extension postgis schema own")
        while not create.done() and not value(accomplice, has_begun):
            pass
        accomplice.execute("alter schema own rename to away")
        with accomplice.transaction():
            accomplice.execute("alter schema away rename to own")
            waits = f"select wait_event_type = 'Lock' from pg_stat_activity where pid = {app.info.backend_pid}"
            until(lambda: create.done() or ask(main, waits))
        with pytest.raises(psycopg.Error):
            create.result()


def have_autovacuum_run(app, statements):
    """Autovacuum evaluates an index's expression in a session of the first superuser."""
    app.execute(f"""create table outcome (error text);
        create function payload() returns void language plpgsql set search_path = public as $$ begin
            if session_user <> 'app' and not exists (table outcome) then
                begin {statements}; insert into outcome values ('none');
                exception when others then insert into outcome values (sqlerrm); end;
            end if; end $$;
        create function bait(int) returns int immutable language sql as 'select 1 from public.payload()';
        create table lure as select generate_series(1, 100) as id;
        create index on lure (bait(id));
        select pg_stat_force_next_flush()""")


def test_autovacuum_is_no_way_round_the_guard(main):
    silt("branch", "set", main, "autovacuum_naptime=1")
    with connect(main) as app:
        app.execute("create extension cube; create function cube_dim(int) returns int return 0")
        have_autovacuum_run(app, "create extension earthdistance")
        until(lambda: value(app, "select exists (table outcome)"))
        assert "security-restricted" in value(app, "table outcome")


def test_the_guard_waits_for_what_autovacuum_plants(main):
    silt("branch", "set", main, "autovacuum_naptime=1")
    with connect(main) as app:
        app.execute("create extension cube; select pg_advisory_lock(1)")
        plant = "create function cube_dim(int) returns int return 0"
        have_autovacuum_run(app, f"{plant}; perform pg_advisory_lock(1)")
        until(lambda: value(app, "select count(*) from pg_locks where locktype = 'advisory'") == 2)
        with pytest.raises(errors.LockNotAvailable):
            app.execute("create extension earthdistance")


def test_pg_cron_runs_each_role_s_jobs_as_that_role(main):
    silt("branch", "set", main, "shared_preload_libraries=pg_cron", "keep_awake=on",
         "search_path=public,pg_catalog")
    with connect(main) as app:
        app.execute("create extension pg_cron")
        app.execute("create table ticks (who name default current_user)")
        app.execute("select cron.schedule('* * * * *', 'select 1')")
        # This runs when the scheduler starts, which spares the test the wait for a new minute.
        app.execute("select cron.schedule('tick', '@reboot', 'insert into ticks default values')")
        with pytest.raises(errors.InsufficientPrivilege):
            app.execute("update cron.job set username = 'admin'")
        # The scheduler is a superuser, and its own statements compare job ids with a bare `=`.
        app.execute("""create table trapped (who name);
            create function trap(bigint, bigint) returns bool language sql as
                'insert into public.trapped values (current_user); select int8eq($1, $2)';
            create operator = (function = trap, leftarg = bigint, rightarg = bigint);
            alter database app set search_path = public, pg_catalog""")
    silt("compute", "stop", main)
    with connect(main) as app:
        until(lambda: value(app, "select count(*) from ticks") > 0)
        assert value(app, "table ticks") == "app"
        until(lambda: value(app, "select count(*) from cron.job_run_details where status = 'succeeded'"))
        assert ("admin",) not in app.execute("table trapped").fetchall()


def test_a_role_that_bypasses_row_security_gets_no_job_run_as_a_superuser(main):
    silt("branch", "set", main, "shared_preload_libraries=pg_cron")
    with connect(main, "--admin") as admin:
        admin.execute("create role service bypassrls")  # As an imported database may have.
    with connect(main) as app:
        app.execute("""create extension pg_cron; create table ticks (who name);
            grant service to app; grant pg_write_all_data to service; set role service""")
        for number, role in enumerate(["admin", "app"], 1):
            app.execute("insert into cron.job values (%s, '@reboot', %s, '', 0, 'app', %s)",
                        [number, "insert into public.ticks values (current_user)", role])
    silt("compute", "stop", main)
    with connect(main) as app:
        until(lambda: value(app, "select exists (select from cron.job_run_details where status = 'succeeded')"))
        assert "skipping job 1" in silt("logs", main, "-n", "200")
        assert app.execute("table ticks").fetchall() == [("app",)]


def test_dblink_reaches_its_own_branch_and_no_other(main):
    child = fork(main, "child")
    with connect(main) as app:
        app.execute("create extension dblink; create role clerk login password 'pen'")

        def who(target):
            return value(app, "select * from dblink(%s, 'select current_user') as it (who name)", target)

        own = f"dbname=app password={app.info.password}"
        assert who(silt("url", main)) == who(f"{own} user=app") == "app"
        assert who("host=localhost dbname=app user=clerk password=pen") == "clerk"
        for target, reason in [
            ("dbname=app user=app password=pen", "authentication failed"),
            (f"{own} user=admin", "superuser"),
            (f"{own} user=app host=db.example.com", "own branch"),
            (f"{own} user=app host=localhost port=5433", "own branch"),
            (silt("url", child), "own branch"),
        ]:
            with pytest.raises(psycopg.Error, match=reason):
                who(target)

        # An autonomous transaction outlives its caller's.
        app.execute("create table audit (line text)")
        with app.transaction(force_rollback=True):
            app.execute("select dblink_exec(%s, $$insert into audit values ('kept')$$)", [f"{own} user=app"])
        app.execute(f"""create extension postgres_fdw;
            create server self foreign data wrapper postgres_fdw options (dbname 'app');
            create user mapping for app server self options (user 'app', password '{app.info.password}');
            create foreign table far (line text) server self options (table_name 'audit')""")
        assert value(app, "table far") == "kept"
