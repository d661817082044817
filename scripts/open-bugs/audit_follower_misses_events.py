"""A reader that follows the audit log, with `after` set to the last id that it got, misses events for good. No fault
is needed. The last page has no `next`, so that is how one goes on. Steps: eight clients fork and delete meanwhile.
Control: one client.
"""

from lib.console import *

c = Small(etcd=etcd(1))
sql(c.tenant("shop"), "create table t()")
end = time.time() + 15
seen, after = set(), ""


def churn(w):
    while time.time() < end:
        name = f"shop/b{uuid.uuid4().hex[:8]}"
        c.fork(name)
        c.delete(name)
        time.sleep(random.random() * 0.05)


def follow(after, into):
    while items := c.api("GET", f"/tenants/shop/audit?limit=1000&after={after}")["items"]:
        into.update((e["id"], e["action"], e["target"]) for e in items)
        after = items[-1]["id"]
    return after


t = threading.Thread(target=each, args=[churn, range(1 if CONTROL else 8)])
t.start()
while t.is_alive():
    after = follow(after, seen)
follow(after, seen)
whole = set()
follow("", whole)
len(whole) > 20 or unreached("no load")
say(len(whole), "events; missed:", sorted(whole - seen)[:3])
verdict(whole - seen, f"the reader missed {len(whole - seen)} of {len(whole)}")
