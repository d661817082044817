#!/usr/bin/env python3
"""Has a release fill a cluster, and packs its directory for the tests of upgrades.

    scripts/record-release.py path/to/silt NAME    # writes crates/silt/tests/releases/NAME.tar.xz

The archive also holds answers.json: what the release's own Postgres answered on each branch and at
each recorded moment. The nodes are killed at the end, with WAL that is not uploaded. Whatever can
expire is given a century, except a deleted branch. Needs psycopg, and release 0.2 or later.
"""

import argparse
import json
import lzma
import os
import re
import signal
import subprocess
import tarfile
import tempfile
import time
from collections.abc import Callable
from contextlib import suppress
from datetime import datetime, timezone
from pathlib import Path
from typing import Any

import psycopg

RELEASES = Path(__file__).resolve().parent.parent / "crates/silt/tests/releases"
# The catalog remembers its nodes' addresses, so this is one that no real cluster uses.
ADDRESS = "127.255.255.1"
CENTURY = "36500days"
SETTINGS = {"SILT_LOG_UPLOAD_AGE": "1h", "SILT_TIMELINE_IDLE": "1h"}
# Longer than any release's tolerance for clocks.
QUIET_SECONDS = 0.6
TIMEOUT_SECONDS = 60
# Spans the three acceptors' copies of a journal segment.
DICTIONARY_BYTES = 64 << 20

SCHEMA = """
create table items (id bigserial primary key, n int, tags int[], place point, body text);
create index on items using brin (n) with (pages_per_range = 1);
create index on items using gin (tags);
create index on items using gist (place);
create index on items using hash ((n + 1));
create table prepared (gid text);
create unlogged table scratch (id serial primary key);
"""
QUESTIONS = [
    "select count(*), md5(string_agg(items::text, '' order by id)) from items",
    "select count(*), sum(id) from items where n between 100 and 400",
    "select count(*), sum(id) from items where n < 0",
    "select count(*), sum(id) from items where tags && array[3]",
    "select count(*), sum(id) from items where place <@ box(point(0, 0), point(500, 3))",
    "select count(*), sum(id) from items where n + 1 = 78",
    "select count(*), max(gid) from prepared",
    "select count(*), sum(length(lo_get(oid))) from pg_largeobject_metadata",
]
DATABASES = "select datname from pg_database where datname in ('app', 'copy')"

# For each database, the answer to each question.
State = dict[str, list[str]]


class Recorder:
    """Drives a cluster, and keeps what a later release must show."""

    def __init__(self, program: Path, home: Path) -> None:
        self.program, self.home, self.round = program, home, 0
        self.heads: dict[str, State] = {}
        self.moments: list[dict[str, Any]] = []

    def silt(self, line: str) -> str:
        variables = {"PATH": os.environ["PATH"], "SILT_DIR": str(self.home), **SETTINGS}
        command = [str(self.program), *line.split()]
        return subprocess.check_output(command, env=variables, text=True).strip()

    def nodes(self) -> Any:
        return json.loads(self.silt("status --json"))["nodes"]

    def sql(self, branch: str, *statements: str, database: str = "app") -> list[str]:
        """The last statement's rows, as `psql --no-align` prints them."""
        with psycopg.connect(self.silt(f"url {branch}"), dbname=database, autocommit=True) as link:
            cursors = [link.execute(statement.encode()) for statement in statements]
            rows = cursors[-1].fetchall() if cursors[-1].description else []
        return ["|".join("" if value is None else str(value) for value in row) for row in rows]

    def state(self, branch: str) -> State:
        """Uses no index, since a release may have left one wrong."""
        scan = "set enable_indexscan = off; set enable_bitmapscan = off"
        return {
            name: [self.sql(branch, scan, question, database=name)[0] for question in QUESTIONS]
            for name in self.sql(branch, DATABASES)
        }

    def write(self, branch: str) -> None:
        self.round += 1
        step = self.round
        self.sql(
            branch,
            f"""insert into items (n, tags, place, body)
                select g + {step}, array[g % 7, {step}], point(g, g % 9),
                    repeat('round {step} ', case g % 200 when 0 then 90000 else 9 end)
                from generate_series(1, 400) g""",
            f"update items set n = n + 50 where id % 23 = {step % 23}",
            f"delete from items where id % 29 = {step % 29}",
            "begin; update items set n = -1 where id % 31 = 0; rollback",
            "vacuum items",
            f"select lo_from_bytea(0, convert_to(repeat('{step}', 5000), 'utf8'))",
        )
        self.heads[branch] = self.state(branch)

    def moment(self, branch: str) -> dict[str, Any]:
        """Releases differ on where a time falls between two commits, so these two change nothing."""
        tick = "create table tick (); drop table tick"
        self.sql(branch, tick)
        time.sleep(QUIET_SECONDS)
        now = datetime.now(timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
        time.sleep(QUIET_SECONDS)
        lsn = self.silt(f"lsn {branch}")
        self.sql(branch, tick)
        self.moments.append({"branch": branch, "lsn": lsn, "time": now, "state": self.state(branch)})
        return self.moments[-1]

    def fork(self, branch: str, parent: str, options: str = "") -> None:
        self.silt(f"branch create {branch} --from {parent} {options}")
        self.heads[branch] = self.state(branch)

    def prepare(self, branch: str, gid: str) -> None:
        self.sql(branch, f"begin; insert into prepared values ('{gid}'); prepare transaction '{gid}'")

    def create_tenant(self, name: str, shards: int) -> None:
        self.silt(f"tenant create {name} --shards {shards} --history {CENTURY}")
        self.sql(f"{name}/main", SCHEMA)
        self.write(f"{name}/main")


def wait_until(what: str, is_so: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not is_so():
        if time.monotonic() > deadline:
            raise TimeoutError(f"gave up waiting until {what}")
        time.sleep(QUIET_SECONDS)


def fill_shop(cluster: Recorder) -> None:
    """One shard, and every way to make a branch."""
    cluster.create_tenant("shop", shards=1)
    first = cluster.moment("shop/main")
    cluster.write("shop/main")
    cluster.prepare("shop/main", "ended")
    cluster.silt("branch upload shop/main")
    cluster.sql("shop/main", "commit prepared 'ended'")
    cluster.write("shop/main")
    second = cluster.moment("shop/main")

    cluster.fork("shop/unwritten", "main", f"--at {second['lsn']}")
    cluster.fork("shop/expiring", "main", f"--at {first['time']} --ttl {CENTURY}")
    cluster.fork("shop/past", "main", f"--at {first['lsn']}")
    cluster.write("shop/past")
    cluster.moment("shop/past")
    cluster.fork("shop/deleted", "past")
    cluster.write("shop/deleted")
    cluster.fork("shop/orphan", "deleted")
    cluster.write("shop/orphan")
    cluster.silt("branch upload shop/orphan")
    cluster.write("shop/orphan")

    cluster.fork("shop/restored", "main")
    cluster.write("shop/restored")
    point = cluster.moment("shop/restored")
    cluster.write("shop/restored")
    cluster.heads["shop/before"] = cluster.heads["shop/restored"]
    cluster.silt(f"branch restore shop/restored --at {point['time']} --keep-as before")
    cluster.write("shop/restored")
    cluster.moment("shop/restored")

    cluster.fork("shop/reset", "main")
    cluster.write("shop/reset")
    cluster.write("shop/main")
    cluster.silt("branch reset shop/reset")
    cluster.heads["shop/reset"] = cluster.heads["shop/main"]
    cluster.silt("branch cleanup shop/main")


def fill_wide(cluster: Recorder) -> None:
    """Four shards, and a copy of a database with a BRIN index, which a fork then writes."""
    cluster.create_tenant("wide", shards=4)
    cluster.moment("wide/main")
    cluster.silt("branch upload wide/main")
    cluster.silt("compute stop wide/main")
    cluster.sql("wide/main", "create database copy template app strategy wal_log", database="postgres")
    cluster.write("wide/main")
    cluster.fork("wide/copied", "main")
    cluster.sql("wide/copied", "insert into items (n) values (-5)", database="copy")
    cluster.write("wide/copied")
    cluster.moment("wide/copied")


def fill_log(cluster: Recorder) -> str:
    """A written fork and its saved log, under the name that earlier archives have. Returns an error from that log."""
    error = "recorded for later releases"
    cluster.fork("shop/disposable", "main")
    cluster.write("shop/disposable")
    with suppress(psycopg.errors.RaiseException):
        cluster.sql("shop/disposable", f"do $$ begin raise '{error}'; end $$")
    cluster.silt("compute stop shop/disposable")
    wait_until("a log is saved", lambda: any(it.is_file() for it in cluster.home.glob("**/server-logs/**/*")))
    return error


def has_witnesses(cluster: Recorder) -> bool:
    return any(node.get("load", {}).get("catalog_witnesses") for node in cluster.nodes())


def fill(cluster: Recorder) -> dict[str, Any]:
    wait_until("the catalog has witnesses", lambda: has_witnesses(cluster))
    fill_shop(cluster)
    logged_error = fill_log(cluster)
    fill_wide(cluster)
    cluster.create_tenant("idle", shards=1)
    cluster.sql("idle/main", "insert into scratch select from generate_series(1, 100)")
    cluster.silt("compute stop idle/main")
    [unlogged_rows] = cluster.sql("idle/main", "select count(*) from scratch")
    cluster.silt("compute stop idle/main")
    cluster.silt("branch upload idle/main")

    for line in ("protect shop/past", "protect shop/deleted", "unprotect shop/deleted"):
        cluster.silt(f"branch {line}")
    cluster.silt("branch delete shop/deleted")
    deleted = cluster.heads.pop("shop/deleted")
    void_url = cluster.silt("url shop/past")
    cluster.silt("branch rotate-password shop/past")

    def token(options: str) -> Any:
        return json.loads(cluster.silt(f"token create --json --tenant shop {options}"))

    tokens, revoked = {"tenant": token("")["secret"]}, token("--note revoked")
    cluster.silt(f"token revoke {revoked['id']}")
    tokens["revoked"] = revoked["secret"]
    tokens["forks_only"] = token(f"--forks-only --ttl {CENTURY}")["secret"]

    cluster.prepare("shop/main", "open")
    cluster.sql("shop/main", "insert into scratch select from generate_series(1, 100)")
    cluster.write("shop/main")
    cluster.moment("shop/main")
    for moment in cluster.moments:
        moment["url"] = cluster.silt(f"url {moment['branch']} --at {moment['lsn']}")
    urls = {branch: cluster.silt(f"url {branch}") for branch in cluster.heads}
    # The last commits are on a bare majority.
    cluster.silt("node stop acceptor-3 --kill")
    cluster.write("shop/main")
    return {
        "address": ADDRESS,
        "recorded_at": int(time.time()),
        "questions": QUESTIONS,
        "heads": cluster.heads,
        "urls": urls,
        "moments": cluster.moments,
        "deleted": deleted,
        "void_url": void_url,
        "tokens": tokens,
        "unlogged_rows": int(unlogged_rows),
        "logged_error": logged_error,
    }


def kill_nodes(cluster: Recorder) -> None:
    for node in cluster.nodes():
        if node.get("pid"):
            os.kill(node["pid"], signal.SIGKILL)


def pack(home: Path, archive: Path) -> None:
    """Leaves out what belongs to this machine or to running processes."""
    plan = home / "cluster.toml"
    plan.write_text(re.sub(r"(?m)^SILT_\w+ = .*\n", "", plan.read_text()))
    transient = re.compile(r"logs/|run/|compute-\d+/computes/")
    files = [path.relative_to(home) for path in home.rglob("*") if path.is_file()]
    kept = [path for path in files if not transient.match(str(path))]
    filters = [{"id": lzma.FILTER_LZMA2, "preset": 6, "dict_size": DICTIONARY_BYTES}]
    with lzma.open(archive, "wb", filters=filters) as packed:
        with tarfile.open(fileobj=packed, mode="w") as tar:
            for path in sorted(kept, key=lambda path: (path.name, path)):
                tar.add(home / path, str(path), filter=without_owner)


def without_owner(entry: tarfile.TarInfo) -> tarfile.TarInfo:
    entry.uid, entry.gid, entry.uname, entry.gname = 0, 0, "", ""
    return entry


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("program", type=Path, help="the release's `silt`")
    parser.add_argument("name", help="the release's name, such as its commit")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="silt-release-") as directory:
        home = Path(directory)
        cluster = Recorder(options.program.resolve(), home)
        try:
            cluster.silt(f"up --detach --address {ADDRESS}")
            answers = fill(cluster)
            kill_nodes(cluster)
        finally:
            cluster.silt("down")
            for boot_witness in Path("/dev/shm").glob(f"*{home.name.replace('_', '-')}*"):
                boot_witness.unlink()
        (home / "answers.json").write_text(json.dumps(answers, indent=1))
        archive = RELEASES / f"{options.name}.tar.xz"
        pack(home, archive)
    print(f"{archive}: {archive.stat().st_size / 1e6:.1f} MB")


if __name__ == "__main__":
    main()
