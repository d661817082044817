"""A host whose `session_preload_libraries` names a missing library shows as up. Control: the library is there."""

from lib.disasters import *

library = "auto_explain" if CONTROL else "absent"
started, c, _ = attempt(Small, "--pageservers", 1, postgres_settings=f"session_preload_libraries={library}")
started or verdict(library not in c, f"the cluster does not start, and does not name the library: {c}")
ok, error, _ = attempt(lambda: sql(c.tenant("t"), "select"))
verdict(not ok and states(c)["compute-1"] == "up", f"the host is up, and a login fails: {error}")
