"""A controller freezes in the middle of `silt tenant export`. The command never ends, though two others serve.
`control` kills it instead, and the command fails at once and removes what it wrote.
"""

from lib.nodes import *

c = Small("--pageservers", 1, "--controllers", 3, etcd=etcd())
sql(c.tenant("t"), "create table t as select g, repeat('x', 900) from generate_series(1, 200000) g")
urls = json.loads(c.cli("status", "--json"))["url"].split(",")
to = c.dir + "/export"
export = spawn([SILT, "tenant", "export", "t/main", "--to", to], c.dir + "/export.log", env=c.env)
while not os.path.exists(to + "/base") and export.poll() is None:
    time.sleep(0.002)
export.send_signal(signal.SIGSTOP)  # Only to find its controller before it ends.
time.sleep(0.5)
sockets = [
    line.split()
    for line in subprocess.run(["ss", "-tnpH"], capture_output=True, text=True).stdout.splitlines()
    if f"pid={export.pid}," in line
]
if not sockets:
    unreached("the export has ended")
name = f"controller-{urls.index('http://' + max(sockets, key=lambda l: int(l[1]))[4]) + 1}"
c.kill(name) if CONTROL else c.pause(name)
export.send_signal(signal.SIGCONT)
ended = until(lambda: export.poll() is not None, 180)
say(export.poll(), open(c.dir + "/export.log").read()[-200:])
c.cli("tenant", "export", "t/main", "--to", to + "2")
verdict(not ended, f"the export still waits after 180 s for {name}, while a second export succeeds")
