"""A compute host's drain fails a run that outlasts --drain-timeout. Control: the timeout is longer than the run."""

from lib.branches import *

c = Small("--pageservers", 1, "--compute-hosts", 2, drain_timeout="10m" if CONTROL else "3s")
c.tenant("t")
COMMAND = """
import os, psycopg
with psycopg.connect(os.environ["DATABASE_URL"], autocommit=True) as db:
    print(os.environ["SILT_BRANCH"], flush=True)
    db.execute("select pg_sleep(20)")
"""
command = [SILT, "run", "t/main", "--", sys.executable, "-c", COMMAND]
run = subprocess.Popen(command, env=c.env, stdout=subprocess.PIPE, text=True)
branch = run.stdout.readline().strip() or unreached("no session")
os.kill(c.pid(c.api("GET", c.b(branch) + "/compute")["host"]), signal.SIGTERM)
verdict(run.wait(120), "the drain has failed a run")
