"""Bursts of forks hold up the logins of a parent that commits asynchronously, for seconds. A forks-only token that
asks for the parent's LSN in the same way, which changes nothing and counts against no limit on branches, keeps its
clients out for longer.

Steps: on `main`, one session inserts rows with `synchronous_commit=off`, and one client logs in again and again. A
forks-only token makes 300 forks at once, ten times. It then asks for the LSN of `main` 300 times at once, for 15 s.

Expected: logins take no longer than with `synchronous_commit=on`. Got: they wait for seconds, or are refused. The
log of `main` is filled with "connection to client lost", which pushes out its own lines.

Cause: `save_asynchronous_commits` in compute/src/wal/asynchronous.rs opens a superuser's session of its own for
each caller, to hurry the flush. Nothing shares or bounds those. The caller is answered as soon as anybody has
flushed, but its session stays in the postmaster's queue, which starts a backend for each, one at a time, ahead of
the clients. The queue takes 4,096.

Fix to try: one such session at a time for each compute. The other callers only wait for `saved`.

Control: the rows are inserted with `synchronous_commit=on`.
"""

import collections

from lib.faults import *

c = Small()
url = c.tenant("t")
sql(url, "create table events (n int)")
ci = {"Authorization": "Bearer " + c.api("POST", "/tokens", {"tenant": "t", "forks_only": True})["secret"]}
links, logins, is_over = [http.client.HTTPConnection(c.base, timeout=60) for _ in range(300)], [], False


def write():
    with session(url) as s:
        s.execute(f"set synchronous_commit = {'on' if CONTROL else 'off'}")
        while not is_over:
            s.execute("insert into events values (1)")
            time.sleep(0.002)


def log_in():
    while not is_over:
        logins.append(attempt(one, url, "select 1"))
        time.sleep(0.05)


def burst(method, path, body=lambda: None):
    for link in links:
        link.request(method, "/v1/tenants/t/branches" + path, body(), ci)
    for link in links:
        link.getresponse().read()


def judge(what):
    logins.append(attempt(one, url, "select 1"))
    slowest = max(seconds for *_, seconds in logins)
    refusals = dict(collections.Counter(error.split("FATAL:")[-1] for ok, error, _ in logins if not ok))
    say(f"beside {what}: {len(logins)} logins, the slowest in {slowest} s; refused: {refusals}")
    logins.clear()
    return slowest > 4 or refusals


clients = [background(write), background(log_in)]
time.sleep(1)
for _ in range(10):
    burst("POST", "", lambda: json.dumps({"name": uuid.uuid4().hex}).encode())
by_forks = judge("forks")
end = time.time() + 15
while time.time() < end:
    burst("GET", "/main/lsn")
by_reads = judge("requests for the LSN")
is_over = True
say("the writer:", clients[0]())
verdict(by_forks or by_reads, "a forks-only token has held up the logins of main")
