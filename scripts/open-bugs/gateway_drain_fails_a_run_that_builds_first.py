"""A draining gateway stops under a run that began before the drain, and has yet to connect.

Steps: two gateways, default settings. `silt run --driver node-postgres` (one gateway, as for Rails) builds for 20
s, and then connects. Its gateway gets SIGTERM as the build begins.
Expected: the run exits 0. Got: "Connection refused". Control: it holds a session during the build.
"""

from lib.branches import *

c = Small("--gateways", 2)
c.tenant("shop")
build = "psql -Xqc 'select pg_sleep(20)'" if CONTROL else "sleep 20"
run = subprocess.Popen(
    [
        SILT,
        "run",
        "shop/main",
        "--driver",
        "node-postgres",
        "--",
        "sh",
        "-c",
        f"echo $PGPORT; {build}; psql -Xc 'select 1'",
    ],
    env=c.env,
    stdout=subprocess.PIPE,
    stderr=subprocess.PIPE,
    text=True,
)
port = int(run.stdout.readline())
gateway = next(name for name, node in c.nodes.items() if node["address"].endswith(f":{port - 1}"))
os.kill(c.pid(gateway), signal.SIGTERM)
said = run.communicate()[1]
verdict(run.returncode, said)
