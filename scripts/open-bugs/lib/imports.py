"""Imports of a server's files."""

from .faults import Small, version, one, until, background, session  # noqa: F401
from .copies import *


def imp(c, name, source, *more):
    code, output = c.run("tenant", "import", name, "--from", source, *more)
    if code:
        say(name, "is refused:", output[-700:])
    return code == 0


def ask(url, *statements):
    return attempt(sql, url, *statements)[1]
