"""The GitHub Action, and PgBouncer in front of a source."""

import sys

from lib.copies import *

ACTION_DIR = os.path.join(os.path.dirname(__file__), "../../../integrations/github-action")
ACTION = ACTION_DIR + "/branch.sh"


def run(c, binary, *a, timeout=280, **env):
    r = subprocess.run(
        [binary, *map(str, a)], env={**c.env, **env}, capture_output=True, text=True, errors="replace", timeout=timeout
    )
    return r.returncode, (r.stdout + r.stderr).strip()


def action(c, token, verb, **inputs):
    """(exit code, its words, the URL), with action.yml's defaults."""
    out = c.dir + "/outputs"
    open(out, "w").close()
    env = dict(
        SILT_URL="http://" + c.base,
        SILT_TOKEN=token,
        ACTION=verb,
        TENANT="shop",
        BRANCH="pr-7",
        FROM="main",
        TTL_SECONDS="1209600",
        GITHUB_OUTPUT=out,
    )
    code, words = run(c, "bash", ACTION, **{**env, **inputs})
    return (
        code,
        " ".join(line for line in words.splitlines() if "add-mask" not in line),
        open(out).read().partition("database-url=")[2].strip(),
    )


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
