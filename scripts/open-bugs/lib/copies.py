"""A stock Postgres to import from, and the import command."""

import os
import pwd
import socket
import sys

from lib.cluster import *

CONTROL = "control" in sys.argv[1:]


def programs(version):
    return "/usr/lib/postgresql/15/bin" if version == 15 else f"/opt/silt/postgres/{version}/bin"


def unreached(why):
    say("never reached the question:", why)
    sys.exit(2)


class Stock:
    """Listens on a free port of loopback, trusts everybody, and is removed at exit."""

    def __init__(s, version=17, *settings, initdb=(), data=None):
        s.bin, s.dir = programs(version), tempfile.mkdtemp(prefix="source-")
        s.user = pwd.getpwnam("postgres") if os.getuid() == 0 else pwd.getpwuid(os.getuid())
        os.chmod(s.dir, 0o755)
        os.chown(s.dir, s.user.pw_uid, s.user.pw_gid)
        s.data, s.settings = data or s.dir + "/data", settings
        with socket.socket() as probe:
            probe.bind(("127.0.0.1", 0))
            s.port = probe.getsockname()[1]
        atexit.register(s.close)
        if not data:
            s.run("initdb", "-N", "-A", "trust", "-U", "postgres", "-E", "UTF8", "--locale=C.UTF-8", *initdb, s.data)
        s.start()

    def run(s, program, *a, check=True):
        ids = dict(user=s.user.pw_uid, group=s.user.pw_gid, extra_groups=[]) if os.getuid() == 0 else {}
        r = subprocess.run([f"{s.bin}/{program}", *a], capture_output=True, text=True, cwd=s.dir, **ids)
        if check and r.returncode:
            raise RuntimeError(f"{program}: {r.stdout}{r.stderr}")
        return r.stdout

    def start(s):
        settings = [
            f"port={s.port}",
            "listen_addresses=127.0.0.1",
            f"unix_socket_directories={s.dir}",
            "fsync=off",
            "timezone=UTC",
            *s.settings,
        ]
        s.run(
            "pg_ctl", "start", "-w", "-D", s.data, "-l", s.dir + "/log", "-o", " ".join("-c " + it for it in settings)
        )

    def stop(s, mode="fast", check=True):
        s.run("pg_ctl", "stop", "-w", "-m", mode, "-D", s.data, check=check)

    def close(s):
        if os.path.isdir(s.dir):
            s.stop("immediate", check=False)
            shutil.rmtree(s.dir, ignore_errors=True)

    def url(s, database="postgres", user="postgres"):
        return f"postgresql://{user}@127.0.0.1:{s.port}/{database}"

    def shop(s, options="", name="shop"):
        """A database, and the manual's role that can only read. Returns the superuser's URL and the reader's."""
        if not sql(s.url(), "SELECT 1 FROM pg_roles WHERE rolname = 'reader'"):
            sql(s.url(), "CREATE ROLE reader LOGIN IN ROLE pg_read_all_data")
        sql(s.url(), f"CREATE DATABASE {name} {options}")
        return s.url(name), s.url(name, "reader")


def silt(c, *a, timeout=280):
    """(exit code, all that it printed)"""
    r = subprocess.run([SILT, *map(str, a)], env=c.env, capture_output=True, text=True, timeout=timeout)
    return r.returncode, (r.stdout + r.stderr).strip()


def as_role(url, role):
    """A branch's password opens every ordinary role."""
    branch = psycopg.conninfo.conninfo_to_dict(url)["user"].split(".", 1)[1]
    return psycopg.conninfo.make_conninfo(url, user=f"{role}.{branch}")


def masked_copy(c, source, reader, rules, *flags):
    """Copies into the tenant `shop`. Returns what `silt` does."""
    path = source.dir + "/masking.toml"
    with open(path, "w") as file:
        file.write(rules)
    return silt(c, "tenant", "import", "shop", "--from", reader, "--masking", path, *flags)
