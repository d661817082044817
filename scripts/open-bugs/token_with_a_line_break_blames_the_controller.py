"""A `SILT_TOKEN` that ends in a line break fails as "cannot reach the controller at : failed to parse header value".

A secret that was made from the output of `silt token create`, as by `kubectl create secret --from-file`, has that
break. The message names no token and no address, and sends its reader to look at the network. The console and the
Action take such a token.
Steps: put the whole output of `silt token create` in `SILT_TOKEN`, and start a run.
Expected: the run works, or the error names the token. Control: the token without its line break.
Cause: the client in crates/api puts the value into a header as it is, and words the builder's error as a failed
connection.
Fix to try: trim the token, and refuse any other bad character by naming `SILT_TOKEN`.
"""

from lib.faults import *

c = Small("--pageservers", 1)
c.tenant("shop")
token = c.cli("token", "create", "--tenant", "shop", "--forks-only").split()[0]
env = {**c.env, "SILT_URL": f"http://{c.base}", "SILT_TOKEN": token + ("" if CONTROL else "\n")}
run = subprocess.run([SILT, "run", "shop/main", "--", "true"], env=env, capture_output=True, text=True, timeout=100)
say(run.returncode, run.stderr.strip())
verdict(run.returncode and "token" not in run.stderr.lower(), "the error blames the controller")
