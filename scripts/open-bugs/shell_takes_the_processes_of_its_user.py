"""On a host with only Landlock and no `pids` control group, a fork's shell keeps another tenant from logging in.

The host runs as a user of its own with a small limit on processes, so the machine never runs short. The shell takes
what that limit leaves, at most 100, for 15 s. Needs root. Control: it takes five.
"""

import ctypes
import resource
import struct

from lib.faults import *

USER = 3_000_000 + os.getpid()
SHELL = f"""perl -e '$end = time + 15;
    while (time < $end) {{
        if ($taken < {5 if CONTROL else 100} and defined($child = fork)) {{ $child or last; $taken++ }}
        else {{ select undef, undef, undef, 0.02 }}
    }}
    sleep 1 while time < $end'"""


def enter_a_container():
    """Becomes an ordinary user who cannot mount, and so gets no sandbox of namespaces."""
    # Threads count as processes, and each node has some for each core.
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-2:])
    resource.setrlimit(resource.RLIMIT_NPROC, (200, 200))
    os.setgroups([])
    os.setgid(USER)
    os.setuid(USER)
    load_call, jump_if_equal, give, eperm, allow = 0x20, 0x15, 0x06, 0x50001, 0x7FFF0000
    mount = {"x86_64": 165, "aarch64": 40}[os.uname().machine]
    steps = [(load_call, 0, 0, 0), (jump_if_equal, 0, 1, mount), (give, 0, 0, eperm), (give, 0, 0, allow)]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
    prctl, set_dumpable, set_seccomp, set_no_new_privs, filtered = ctypes.CDLL(None).prctl, 4, 22, 38, 2
    assert prctl(set_dumpable, 1, 0, 0, 0) == 0 and prctl(set_no_new_privs, 1, 0, 0, 0) == 0
    assert prctl(set_seccomp, filtered, struct.pack("HP", len(steps), ctypes.addressof(code)), 0, 0) == 0


c = Small("--pageservers", 1)
neighbour = c.tenant("neighbour")
c.tenant("t")
c.cli("node", "stop", "compute-1")
# That user may be unable to reach the build directory.
program = shutil.copy(SILT, c.dir)
subprocess.run(["chown", "-R", f"{USER}:{USER}", c.dir], check=True)
subprocess.run([program, "node", "start", "compute-1"], env=c.env, cwd="/", preexec_fn=enter_a_container, check=True)
"by Landlock" in c.cli("status") or unreached("the host has another sandbox")
sql(neighbour, "select")
c.cli("tenant", "update", "t", "--fork-superuser", "true")
shell = background(session(c.fork("t/f")).execute, f"copy (select) to program $${SHELL}$$")
time.sleep(5)
ok, answer, _ = attempt(lambda: [psycopg.connect(neighbour, connect_timeout=5) for _ in range(3)])
say("the shell:", shell())
until(lambda: sql(neighbour, "select 1")) or unreached("the login fails without the shell too")
verdict(not ok, f"another tenant's login fails: {answer}")
