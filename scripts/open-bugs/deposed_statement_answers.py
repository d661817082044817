"""A statement that runs at a takeover gets a lock that the successor holds, and a sequence's value that it has
committed.

Steps: a statement in a transaction computes for 90 ms, and then takes an advisory lock and 33 values of a sequence.
Meanwhile its host is paused, `silt compute start --takeover` starts another compute, and a session there takes that
lock and commits a value. Up to 25 rounds, since all that must fit into those 90 ms.
Expected: the old statement fails.
Got: its client gets the lock too, and the committed value. The statement's own clock shows that it took them after
the other's commit.
Cause: one quorum round serves a statement for 100 ms, whatever it reads outside its snapshot (docs/fault-model.md,
"A statement that is running at a takeover").
Control: the statement computes for 300 ms, so that it must ask again.
"""

from lib.faults import *

c = Small("--compute-hosts", 2, spare_computes=2)
url = c.tenant("t", version(15))
SPIN = 300 if CONTROL else 90
sql(
    url,
    "CREATE SEQUENCE s",
    "CREATE TABLE orders (id bigint)",
    """
    CREATE FUNCTION late(spin int, draws int, OUT at float8, OUT has_lock bool, OUT value bigint)
    LANGUAGE plpgsql AS $$ BEGIN
        WHILE clock_timestamp() < statement_timestamp() + spin * interval '1 ms' LOOP END LOOP;
        at := extract(epoch FROM clock_timestamp()); has_lock := pg_try_advisory_xact_lock(7);
        FOR n IN 1 .. draws LOOP value := nextval('s'); END LOOP;
    END $$""",
)
in_time, shown = 0, None
for _ in range(25):
    # The next 32 values after this one are logged, so a successor begins with the 33rd.
    old = session(url)
    old.execute("INSERT INTO orders VALUES (setval('s', nextval('s')))")
    old.execute("SELECT * FROM late(1, 1)")
    old.execute("BEGIN")
    host = c.compute("t/main")["host"]
    began = time.time()
    answer = background(lambda: old.execute(f"SELECT * FROM late({SPIN}, 33)").fetchone())
    time.sleep(0.008)
    c.pause(host)
    ok, _, _ = attempt(c.do, "t/main", "compute/start", {"takeover": True})
    if ok:
        new = session(url)
        has_lock, value = new.execute(
            "INSERT INTO orders VALUES (nextval('s')) RETURNING pg_try_advisory_lock(7), id"
        ).fetchone()
        committed = time.time()
    time.sleep(0.5)
    c.resume(host)
    answered, row, _ = answer()
    if ok:
        new.close()
        in_time += committed < began + SPIN / 1000
        say(
            f"the successor has committed {value} after {(committed - began) * 1000:.0f} ms; the old statement:",
            row[1:] if answered else row[:60],
        )
        if answered and row[0] > committed and (row[1] and has_lock or row[2] == value):
            shown = (
                f"{(row[0] - committed) * 1000:.0f} ms after the successor committed {value} under the lock, the old"
                f" compute gave {row[1:]}"
            )
    if shown or in_time >= 5:
        break
    time.sleep(2)
if not shown and not in_time:
    unreached("no takeover was quick enough")
verdict(shown, shown)
