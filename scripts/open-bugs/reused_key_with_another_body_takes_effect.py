"""Two operations carry out a request whose Idempotency-Key was used with another body.

Steps: under one key, PATCH a fork with `disposable: false`, and then with `ttl_seconds: 0`. Under another, start a
compute, and then start it with `takeover: true`. `control` first sends `ttl_seconds: 3600`, and leaves out the
starts.
Expected: each second request is a conflict, and changes nothing.
Got: both succeed. The fork is deleted, and the running writer is deposed.
Cause: `make_ordinary` neither looks for a receipt nor writes one
(crates/controller/src/branches/disposable.rs:154), and nor does a plain start (branches/wake/mod.rs:328).
http/computes.rs:42 also leaves the body out of a takeover's receipt.
"""

from lib.branches import *

c = Small()
c.tenant("t")
c.fork("t/pr", disposable=True)
wrong = []


def twice(method, path, first, second):
    key = uuid.uuid4().hex
    answers = [c.ask(method, "/tenants/t/branches/" + path, body, key) for body in (first, second)]
    say(method, path, first, answers[0][0], "then", second, answers[1][0])
    assert answers[0][0] == 200
    if answers[1][0] != 409:
        wrong.append(path)


twice("PATCH", "pr", {"ttl_seconds": 3600} if CONTROL else {"disposable": False}, {"ttl_seconds": 0})
if not CONTROL:
    twice("POST", "main/compute/start", {}, {"takeover": True})
time.sleep(2)
say("the fork:", c.ask("GET", "/tenants/t/branches/pr")[0])
verdict(wrong, f"another body was carried out for {wrong}")
