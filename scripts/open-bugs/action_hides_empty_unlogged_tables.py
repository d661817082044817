"""The GitHub Action gives a pull request empty unlogged tables, and says nothing.

Steps: an application keeps a session on `main`, and has written to an unlogged table. Run the Action's `reset`
twice, as the README's workflow does at the first push and the second.
Expected: the fork has the rows, or the job's log names the table. Got: no rows, no word, and exit code 0, both
times. The console's "Fork here" is as silent: it says only "Created" (crates/controller/console/branches.js).
Control: the application has closed its session, so the fork has the rows.
Cause: integrations/github-action/branch.sh never reads `empty_unlogged_tables` in the replies to `fork` and
`reset`.
Fix to try: print them as a `::warning::` straight after those two calls, since `renew` overwrites the reply.
"""

from lib.action import *

c = Small("--pageservers", 1)
application = session(c.tenant("shop"))
application.execute("CREATE UNLOGGED TABLE exchange_rates AS SELECT generate_series(1, 100) AS id")
if CONTROL:
    application.close()
    time.sleep(1)
token = c.cli("token", "create", "--tenant", "shop", "--forks-only").split()[0]
silent = 0
for push in 1, 2:
    code, said, outputs = action(c, token, "reset")
    code == 0 or unreached(said)
    rows = one(outputs["database-url"], "SELECT count(*) FROM exchange_rates")
    say(f"push {push}: {rows} of 100 rows, and the job said {said!r}")
    silent += rows != 100 and "exchange_rates" not in said
verdict(silent, "the fork's table is empty, and nothing names it")
