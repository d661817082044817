#!/usr/bin/env python3
"""Loads a dense tenant, and doubles its shards beside writers and pull-request runs.

Then it checks every row at the head, and at an LSN from just before each split. A row's text follows from its id and
its version, and its version from how many steps its table's writer has committed, so Silt is never its own yardstick.

It needs `psql`, and a cluster that `silt` can reach; SILT names that program. It prints one JSON line for each event,
and leaves the tenant behind.
"""

import argparse
import json
import math
import os
import random
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Callable, Iterable, TypeVar

SILT = os.environ.get("SILT", "silt")
PSQL = ["psql", "--no-psqlrc", "--quiet", "--tuples-only", "--no-align", "--set=ON_ERROR_STOP=1"]
# With its index entry. A row compresses about three to one.
ROW_BYTES = 840
LOAD_BATCH_ROWS = 20_000
UPDATES_PER_STEP = 10
TESTS_PER_RUN = 20
BEGAN = time.monotonic()
Item = TypeVar("Item")
Result = TypeVar("Result")


def note(event: str, **figures: object) -> None:
    sys.stdout.write(json.dumps({"second": round(time.monotonic() - BEGAN, 1), "event": event, **figures}) + "\n")
    sys.stdout.flush()


def call(*command: str, script: str = "") -> str:
    done = subprocess.run(command, input=script, text=True, capture_output=True)
    if done.returncode:
        raise RuntimeError(done.stderr.strip())
    return done.stdout.strip()


def side_by_side(work: Callable[[Item], Result], items: Iterable[Item]) -> list[Result]:
    with ThreadPoolExecutor(64) as pool:
        return list(pool.map(work, items))


def lsn_number(lsn: str) -> int:
    high, low = lsn.split("/")
    return int(high, 16) << 32 | int(low, 16)


class Table:
    """Step n of its writer appends a row, and updates the next few of an order that visits every loaded row."""

    def __init__(self, number: int, rows: int, seed: int) -> None:
        self.name, self.rows, self.seed = f"t{number}", rows, seed
        self.stride = next(it for it in range(int(rows * 0.618), rows) if math.gcd(it, rows) == 1)
        self.steps = f"(select steps from progress where name = '{self.name}')"
        self.acknowledged_steps = 0

    def body(self, version: str) -> str:
        text = f"'{self.seed} {self.name} ' || id || ' ' || ({version})"
        hashes = (f"encode(sha512(convert_to({text} || '{part}', 'UTF8')), 'hex')" for part in "ab")
        return " || ".join(hashes) + " || repeat('filler text ', 42)"

    def is_right(self) -> str:
        updates, place = f"{self.steps} * {UPDATES_PER_STEP}", f"id * {pow(self.stride, -1, self.rows)} % {self.rows}"
        visits = f"{updates} / {self.rows} + ({place} < {updates} % {self.rows})::int"
        version = f"case when id < {self.rows} then {visits} else 0 end"
        return f"(version = {version} and body = {self.body('version')})"

    def insert(self, first: int, end: int) -> str:
        ids = f"generate_series({first}::bigint, {end - 1}) id"
        return f"insert into {self.name} select id, 0, {self.body('0')} from {ids};"

    def load(self, url: str) -> None:
        script = f"create table {self.name} (id bigint primary key, version int not null, body text not null);"
        script += f"insert into progress values ('{self.name}', 0);"
        for first in range(0, self.rows, LOAD_BATCH_ROWS):
            script += self.insert(first, min(first + LOAD_BATCH_ROWS, self.rows)) + "\n"
        call(*PSQL, url, script=script)

    def ids_of(self, step: int) -> list[int]:
        return [(step * UPDATES_PER_STEP + it) * self.stride % self.rows for it in range(UPDATES_PER_STEP)]

    def write(self, url: str, steps_per_second: float, stop: threading.Event) -> float:
        """Returns the seconds that its longest step took."""
        longest = 0.0
        with subprocess.Popen([*PSQL, url], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as psql:
            assert psql.stdin and psql.stdout
            while not stop.is_set():
                began, step = time.monotonic(), self.acknowledged_steps
                psql.stdin.write(
                    f"with updated as (update {self.name} set version = version + 1, body = {self.body('version + 1')}"
                    f" where id = any(array{self.ids_of(step)})),"
                    f" added as ({self.insert(self.rows + step, self.rows + step + 1)[:-1]})"
                    f" update progress set steps = steps + 1 where name = '{self.name}' returning steps;\n")
                psql.stdin.flush()
                if (reply := psql.stdout.readline().strip()) != str(step + 1):
                    raise RuntimeError(f"step {step + 1} of {self.name} returned '{reply}'")
                self.acknowledged_steps += 1
                longest = max(longest, time.monotonic() - began)
                stop.wait(began + 1 / steps_per_second - time.monotonic())
        return longest

    def check_every_row(self, url: str, fewest_steps: int, most_steps: int) -> int:
        query = f"select {self.steps}, count(*), sum(id), count(*) filter (where {self.is_right()}) from {self.name}"
        found = [int(it) for it in call(*PSQL, url, script=query).split("|")]
        rows = self.rows + found[0]
        if not fewest_steps <= found[0] <= most_steps or found[1:] != [rows, rows * (rows - 1) // 2, rows]:
            raise RuntimeError(f"WRONG: {self.name} has {found} after {fewest_steps} to {most_steps} steps")
        return rows


def pull_request_run(main: str, table: Table) -> float:
    """Migrates a fork, and reads and changes rows that were updated long ago, just now and never. Returns its wait."""
    began, steps = time.monotonic(), table.acknowledged_steps
    script = f"select {table.steps} >= {steps}; alter table {table.name} add column reviewed bool;"
    for test in range(TESTS_PER_RUN):
        row = random.choice(table.ids_of(random.choice([steps - test, random.randrange(2 * steps + 1)])))
        script += f"update {table.name} set reviewed = true where id = {row} returning reviewed and {table.is_right()};"
    try:
        answers = call(SILT, "run", main, "--", *PSQL, script=script).split()
        if answers != ["t"] * (TESTS_PER_RUN + 1):
            raise RuntimeError(f"WRONG: {answers}")
    except RuntimeError as error:
        note("run failed", error=str(error))
        return math.inf
    return time.monotonic() - began


def keep_running(main: str, tables: list[Table], runs_per_hour: int, stop: threading.Event) -> list[float]:
    with ThreadPoolExecutor(256) as pool:
        runs = []
        while not stop.wait(random.expovariate(runs_per_hour / 3600)):
            runs.append(pool.submit(pull_request_run, main, random.choice(tables)))
    return sorted(run.result() for run in runs)


class Moment:
    """The head now, and between how many steps each table must have there."""

    def __init__(self, main: str, tables: list[Table], name: str) -> None:
        self.main, self.name = main, name
        fewest = [table.acknowledged_steps for table in tables]
        self.lsn = call(SILT, "lsn", main)
        self.bounds = [(table, steps, table.acknowledged_steps + 1) for table, steps in zip(tables, fewest)]

    def check(self) -> None:
        began, (tenant, parent) = time.monotonic(), self.main.split("/")
        url = call(SILT, "branch", "create", f"{tenant}/{self.name}", "--from", parent, "--at", self.lsn, "--start")
        rows = sum(side_by_side(lambda it: it[0].check_every_row(url, it[1], it[2]), self.bounds))
        note("every row is right", at=self.name, lsn=self.lsn, rows=rows, seconds=round(time.monotonic() - began))


def split(tenant: str, shards: int, tables: list[Table], pause: float) -> Moment:
    time.sleep(pause)
    moment, began = Moment(f"{tenant}/main", tables, f"before-{shards}"), time.monotonic()
    note("splitting", shards=shards, lsn=moment.lsn, steps=sum(table.acknowledged_steps for table in tables))
    call(SILT, "tenant", "split", tenant, "--shards", str(shards))
    note("split", shards=shards, seconds=round(time.monotonic() - began, 1))
    return moment


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--gigabytes", type=float, default=42, help="the database's size")
    parser.add_argument("--tables", type=int, default=8, help="each has a writer")
    parser.add_argument("--shards", type=int, default=16, choices=[2, 4, 8, 16], help="how many it ends with")
    parser.add_argument("--updates", type=int, default=2000, help="scattered rows a second, at most")
    parser.add_argument("--runs", type=int, default=6000, help="pull-request runs an hour")
    parser.add_argument("--pause", type=float, default=30, help="seconds before, between and after the splits")
    options, seed = parser.parse_args(), random.randrange(1 << 32)
    tenant, rows = f"dense-{seed}", int(options.gigabytes * 1e9 / ROW_BYTES / options.tables)
    tables, branch = [Table(number, rows, seed) for number in range(options.tables)], f"{tenant}/main"

    call(SILT, "tenant", "create", tenant, "--shards", "1")
    url, start, began = call(SILT, "url", branch), call(SILT, "lsn", branch), time.monotonic()
    call(*PSQL, url, script="create table progress (name text primary key, steps bigint not null)")
    side_by_side(lambda table: table.load(url), tables)
    speed = (lsn_number(call(SILT, "lsn", branch)) - lsn_number(start)) / 1e6 / (time.monotonic() - began)
    size = int(call(*PSQL, url, script="select pg_database_size(current_database())"))
    note("loaded", tenant=tenant, database_bytes=size, wal_mb_per_second=round(speed))

    stop, pace = threading.Event(), options.updates / UPDATES_PER_STEP / len(tables)
    with ThreadPoolExecutor(len(tables) + 1) as pool:
        writers = [pool.submit(table.write, url, pace, stop) for table in tables]
        runs, began = pool.submit(keep_running, branch, tables, options.runs, stop), time.monotonic()
        try:
            counts = (count for count in (2, 4, 8, 16) if count <= options.shards)
            moments = [split(tenant, count, tables, options.pause) for count in counts]
            time.sleep(options.pause)
        finally:
            stop.set()
        updates = sum(table.acknowledged_steps for table in tables) * UPDATES_PER_STEP / (time.monotonic() - began)
    waits = runs.result()
    note("runs", count=len(waits), failed=waits.count(math.inf),
         **{f"p{it}_seconds": round(waits[(len(waits) - 1) * it // 100], 2) for it in (50, 99, 100)})
    longest = max(writer.result() for writer in writers)
    note("writers", updates_per_second=round(updates), longest_step_seconds=round(longest, 2))
    side_by_side(Moment.check, [*moments, Moment(branch, tables, "head")])
    sys.exit("Some runs failed." if math.inf in waits else 0)


if __name__ == "__main__":
    main()
