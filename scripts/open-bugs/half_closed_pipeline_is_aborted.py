"""A client that sends a pipeline, closes its sending side and waits for the answers is cut off after 10 ms.

Steps: send `select 1` and an insert that computes for 0.1 s or more, call `shutdown(SHUT_WR)`, and read.
Control: the same without `select 1`. With `stock`, both requests go to stock Postgres.
Expected, as with stock Postgres: both answers, and the row. Got: the connection ends, and the insert is rolled
back.
Cause: while a reply is held, crates/preload/src/postgres/reminder.rs:68 has Postgres check for its client every 10
ms, only to make it call the library. That check takes a half-closed socket for a client that has gone. The usual
check, every 10 s (crates/compute/src/postmaster/settings.rs:40), is not in docs/limits.md either.
"""

import socket
import sys
from lib.cluster import *
from lib.machines import stock
from lib.wire import *

url = stock() if sys.argv[1:] == ["stock"] else Cluster().tenant("shop")
session = Wire(url)
session.ask("create table t(n int)")
requests = ["select 1", "insert into t select count(*) from generate_series(1, 1000000)"][sys.argv[1:] == ["control"] :]
session.send(b"".join(map(query, requests)))
session.socket.shutdown(socket.SHUT_WR)
ok, outcome, _ = attempt(session.until_ready, len(requests))
rows = sql(url, "table t")
say("answered" if ok else outcome, "rows:", rows)
verdict(not ok or not rows, "the pipeline was aborted")
