"""A line that a tenant once logged becomes the reason for a later crash, and goes unescaped into the host's log.

Steps: `app` logs a message that has ") was terminated by signal" in it, a card number and control characters. Later
a backend of that compute is killed, as by the kernel for want of memory.
Expected: the reason is the postmaster's line about the killed backend.
Got: the tenant's line is the reason, in `silt logs` and in the host's warning, where ESC and CR stand as they are.
The true reason is in no node's log.
Control: the message lacks those words.
Cause: crates/compute/src/postmaster/output.rs:112 takes any such line from either pipe, though only the postmaster
writes the real one, and :78 keeps the first for ever. host/mod.rs:211 logs it with `%`.
"""

from lib.access import *

c = Cluster()
url = c.tenant("shop")
words = "has ended" if CONTROL else "was terminated by signal 15"
sql(url, rf"do $$ begin raise log E'job (card 4111 \x1b[2J\r) {words}'; end $$")
session = psycopg.connect(url, autocommit=True)
postmaster = c.api("GET", c.b("shop/main") + "/compute")["pid"]


def descendants(pid):
    for child in open(f"/proc/{pid}/task/{pid}/children").read().split():
        yield int(child)
        yield from descendants(child)


time.sleep(1)
(backend,) = [p for p in descendants(postmaster) if b"postgres: app app" in open(f"/proc/{p}/cmdline", "rb").read()]
os.kill(backend, signal.SIGKILL)
for _ in range(100):
    time.sleep(0.1)
    log = open(c.dir + "/logs/compute-1.log", "rb").read()
    if warnings := [line for line in log.split(b"\n") if b"discarded" in line]:
        break
say(warnings[0])
verdict(b"4111" in warnings[0], "the host gives the tenant's text as the reason")
