"""Another program fills a host's disk for ten seconds, and a compute with dirty buffers loses even its idle sessions.

Needs root. Control: the disk keeps its room.
"""

from lib.faults import *

c = Small("--pageservers", 1, before=lambda c: c.tmpfs("compute-1", "400m"))
url = c.tenant("t")
idle, busy = session(url), session(url)
busy.execute("create unlogged table u (line text)")
FILL = "insert into u select repeat('x', 1000) from generate_series(1, {})"
busy.execute(FILL.format(14000))
if not CONTROL:
    subprocess.run(["dd", "if=/dev/zero", f"of={c.dir}/compute-1/filler", "bs=1M", "count=400"], capture_output=True)
end = time.time() + 10
while time.time() < end:
    attempt(busy.execute, FILL.format(100))
    attempt(busy.execute, "select count(prosrc) from pg_proc, pg_description where objoid = pg_proc.oid")
    attempt(busy.execute, "select count(*) from information_schema.columns, pg_rewrite where ev_action::text = ''")
    time.sleep(0.3)
attempt(os.remove, c.dir + "/compute-1/filler")
ok, answer, _ = attempt(idle.execute, "select 1")
verdict(not ok, f"the idle session: {answer}")
