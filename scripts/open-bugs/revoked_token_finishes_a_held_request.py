"""A request whose body arrives after its token was revoked still acts, and is answered from the later state.

1. A tenant's token is revoked and main's password is then rotated. The revoked token gets the new password.
2. A revoked operator's token makes a new operator's token, after `token list` showed none.
Control: the whole request is sent after the revocation.
"""
from lib.branches import *

c = Small("--pageservers", 1)
sql(c.tenant("t"), "create table t as select 1 n")


def begin(secret, method, path, body):
    """Sends the head now. The result sends the body, and gives (status, reply)."""
    data, h = json.dumps(body).encode(), http.client.HTTPConnection(c.base, timeout=30)

    def head():
        h.putrequest(method, "/v1" + path)
        h.putheader("Authorization", "Bearer " + secret)
        h.putheader("Content-Length", len(data))
        h.endheaders()

    def finish():
        CONTROL and head()
        h.send(data)
        r = h.getresponse()
        return r.status, json.loads(r.read())

    CONTROL or head()
    time.sleep(0.5)
    return finish


def revoke(token):
    c.cli("token", "revoke", token["id"])
    c.ask("GET", "/tenants/t", token=token["secret"])[0] in (401, 403) or unreached("not revoked")


bugs = []
token = c.api("POST", "/tokens", {"tenant": "t"})
finish = begin(token["secret"], "PATCH", c.b("t/main"), {})
revoke(token)
c.cli("branch", "rotate-password", "t/main")
status, reply = finish()
say("PATCH:", status, reply.get("message"))
if reply.get("url") == c.url("t/main") and sql(reply["url"], "table t") == [(1,)]:
    bugs.append("the revoked token got main's new password")

c.fork("t/work")
sql(c.url("t/work"), "insert into t values (2)")
token = c.api("POST", "/tokens", {"tenant": "t"})
finish = begin(token["secret"], "POST", c.b("t/work") + "/reset", {})
revoke(token)
sql(c.url("t/work"), "insert into t values (3)")
say("reset:", finish()[0])
if len(sql(c.url("t/work"), "table t")) < 3:
    bugs.append("it reset a branch, with a commit made after the revocation")

token = c.api("POST", "/tokens", {})
finish = begin(token["secret"], "POST", "/tokens", {"note": "heir"})
revoke(token)
say("tokens after the revocation:", c.api("GET", "/tokens")["items"])
status, reply = finish()
say("POST /tokens:", status, reply.get("message"))
if status == 200 and c.ask("GET", "/nodes", token=reply["secret"])[0] == 200:
    bugs.append("a revoked operator's token made a working one")
say(c.cli("audit"))
verdict(bugs, "; ".join(bugs))
