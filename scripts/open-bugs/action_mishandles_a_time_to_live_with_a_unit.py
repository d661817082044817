"""With `ttl-seconds: 2h`, the Action blames a missing `name`, or succeeds and does not renew the branch.

Steps: give the Action that value for a new branch, and then for one that exists.
Expected: each fails with an error that names the input, or takes the value.
Got: "::error::missing field `name`" for the first, and exit code 0 for the second.
Control: `ttl-seconds: 7200`.
Cause: integrations/github-action/branch.sh calls `fork` and `renew` inside `&&` and `||` lists, where `set -e` is
off. When `jq --argjson` fails, `fork` sends an empty body, and `renew` takes the failure for a later deadline.
Fix to try: check the inputs at the top of the script.
"""

from lib.action import *

c = Small("--pageservers", 1)
c.tenant("shop")
token = c.cli("token", "create", "--tenant", "shop", "--forks-only").split()[0]
action(c, token, "reset", branch="old", ttl_seconds=600)[0] == 0 or unreached("the Action fails")
first_deadline = c.api("GET", c.b("shop/old"))["expires_at"]
wrong = 0
for branch in "new", "old":
    code, said, _ = action(
        c, token, "reset" if branch == "new" else "create", branch=branch, ttl_seconds=7200 if CONTROL else "2h"
    )
    errors = [line for line in said.splitlines() if line.startswith("::error::")]
    say(branch, "exit code", code, errors)
    is_taken = code == 0 and c.api("GET", c.b("shop/" + branch))["expires_at"] > first_deadline
    wrong += not (is_taken or code and any("ttl" in line for line in errors))
verdict(wrong, "the value is neither taken nor named")
