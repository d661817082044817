"""`silt diff` prints a fork's control characters as they are, so a pull request can hide its changes from the
reviewer.

Steps: a fork comments on a table with ESC [ 8 m, which makes a terminal conceal all that follows, and grants that
table to PUBLIC. The reviewer runs `silt diff shop/main shop/pr` in a terminal.
Expected: the character is escaped, and the GRANT can be seen.
Got: the terminal receives ESC [ 8 m ahead of the GRANT. Any other sequence passes too, such as those that erase
lines or set the title.
Control: the comment is plain.
Cause: crates/silt/src/commands/diff/mod.rs:141 prints the dumps without `logs::printable`, and :117 does so with
the errors of psql and pg_dump. `silt tenant sanitize` prints the names of roles so too (sanitize.rs:103).
"""

from lib.access import *
import pty

c = Cluster()
sql(c.tenant("shop"), "create table cards (number text)")
comment = "tidy" if CONTROL else r"tidy\x1b[8m"
sql(c.fork("shop/pr"), f"comment on table cards is E'{comment}'", "grant all on cards to public")
ours, theirs = pty.openpty()
command = subprocess.Popen([SILT, "diff", "shop/main", "shop/pr"], env=c.env, stdout=theirs, stderr=theirs)
os.close(theirs)
shown = b""
while (read := attempt(os.read, ours, 65536))[0] and read[1]:
    shown += read[1]
assert command.wait() == 0 and b"GRANT ALL" in shown, shown
say(shown[shown.index(b"+COMMENT") :])
verdict(b"\x1b[8m" in shown, "the terminal is told to conceal the rest of the diff")
