"""With a pool of two, a copy's eight sessions queue at the pooler, and it fails once one has
waited for query_wait_timeout (120 s by default, 5 s here); production's clients queue behind them. `control` gives
--sessions 1 and a pool of three.
"""

from lib.copies import *


def pooler(source, *settings):
    with socket.socket() as p:
        p.bind(("127.0.0.1", 0))
        port = p.getsockname()[1]
    open(source.dir + "/users", "w").write('"reader" ""\n')
    open(f"{source.dir}/{port}.ini", "w").write(
        "[databases]\n* = host=127.0.0.1"
        f" port={source.port}\n[pgbouncer]\nlisten_addr=127.0.0.1\nlisten_port={port}\nunix_socket_dir=\n"
        f"auth_type=trust\nauth_file={source.dir}/users\npool_mode=transaction\n"
        + "\n".join(settings)
        + "\n"
    )
    p = subprocess.Popen(
        ["/usr/sbin/pgbouncer", "-q", f"{source.dir}/{port}.ini"], user=source.user.pw_uid, group=source.user.pw_gid
    )
    atexit.register(p.kill)
    url = f"postgresql://reader@127.0.0.1:{port}/shop"
    for _ in range(100):
        if attempt(sql, url, "select")[0]:
            return url
        time.sleep(0.2)
    unreached("no pooler")


source = Stock(15)
owner, _ = source.shop()
# Stands in for tables that take 2 s each to load.
sql(
    owner,
    "create function slow() returns bool language sql as $$select current_database() <> 'app' or pg_catalog.pg_sleep(2)"
    " is not null$$",
    *[f"create table o{i} (id int check (public.slow())); insert into o{i} values (1)" for i in range(8)],
)
url = pooler(source, f"default_pool_size={3 if CONTROL else 2}", "query_wait_timeout=5")
c = Cluster()
waits, done = [], False


def production():
    while not done:
        waits.append(attempt(sql, url, "select count(*) from public.o1"))
        time.sleep(0.2)


t = threading.Thread(target=production, daemon=True)
t.start()
code, words = silt(c, "tenant", "import", "shop", "--from", url, *(["--sessions", "1"] if CONTROL else []))
done = True
t.join()
worst = max(it[2] for it in waits)
say(code, words[-300:], "production's longest wait:", worst)
verdict(code and worst > 3, f"production waited {worst} s, and the copy failed")
