"""A host exits for an `include` line in its settings, without naming it. Control: a setting has a bad value."""

from lib.faults import *

name, setting = ("work_mem", "work_mem = lots") if CONTROL else ("more.conf", "include = 'more.conf'")
c = Small("--pageservers", 1)
c.cli("down")
c.env["SILT_POSTGRES_SETTINGS"] = setting
code, printed = c.run("up", "--detach")
code or verdict(False, "")
verdict(name not in printed, f"the host exits with: {printed}")
