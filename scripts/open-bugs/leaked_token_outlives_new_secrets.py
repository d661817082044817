"""A leaked operator's token keeps its holder an operator after all secrets have been replaced.

Steps: keep a copy of `operator.token`. Prepare, switch and retire without `--keep-tokens`, and restart every node
after each step. Between the switch and the retirement, run `silt token create` with the copy. The control runs it
before the switch.

Expected: nothing that the old token has made works after the retirement.
Got: the copy is refused, but the token that it made is signed with the new key, never expires, and reads every
tenant. That window lasts as long as a restart of every node and the renewal of all tokens. No document says to look
for such tokens, and `silt token list` shows them like the dead ones and like those that the operator has just made.

Cause: `Tokens::create` in controller/src/tokens.rs signs with the controller's present key, whichever key has
signed the caller.

Fix to try: refuse to make a token for a caller whose `key_date` is older than that of the controller's own key. The
steps already say to use the new `operator.token`. Also let them say to rotate the passwords that such a caller can
have fetched.
"""

from lib.faults import *

c = Small("--pageservers", 1)
sql(c.tenant("shop"), "create table t as select 'private' note")
leaked, made = c.token, None
address = "http://" + c.base


def with_token(token, *a):
    env = {**c.env, "SILT_URL": address, "SILT_TOKEN": token}
    r = subprocess.run([SILT, *a], env=env, capture_output=True, text=True, timeout=60)
    return r.stdout.strip() if r.returncode == 0 else say("refused:", r.stderr.strip())


for step in (["prepare", "--host", "127.0.0.1"], ["switch"], ["retire"]):
    c.cli("secrets", "rotate", c.dir + "/secrets", *step)
    for name in sorted(c.nodes, key=lambda name: not name.startswith("controller")):
        c.cli("node", "stop", name)
        c.cli("node", "start", name)
    if step[0] == ("prepare" if CONTROL else "switch"):
        made = with_token(leaked, "token", "create")

if with_token(leaked, "tenant", "list"):
    unreached("the old token still works")
url = made and with_token(made, "url", "shop/main", "--admin")
rows = url and sql(url.split()[0], "select note, current_setting('is_superuser') from t")
verdict(rows, f"after the retirement, a token that the leaked one made reads {rows} as the superuser")
