"""A branch's log keeps values that follow the word `password`. Control: `password = '...'`."""

from lib.branches import *

c = Small("--pageservers", 1)
url = c.tenant("t")
STATEMENTS = ["select absent(password = 'sesame0')"] if CONTROL else [
    "select absent(password := 'sesame1')",
    "do $$ declare password text := 'sesame2'; begin perform 1/0; end $$",
    """select '{"password": "sesame3}'::json""",
]
for statement in STATEMENTS + ["select the_end"]:
    attempt(sql, url, statement)
until(lambda: "the_end" in c.cli("logs", "t/main")) or unreached("nothing is logged")
kept = [line for line in c.cli("logs", "t/main").splitlines() if "sesame" in line]
verdict(kept, "the log has\n" + "\n".join(kept))
