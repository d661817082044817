"""Small clusters for these scripts."""

import datetime
import os
import socket
import sys
from lib.cluster import *

CONTROL = "control" in sys.argv


def unreached(why):
    say("the question was not reached:", why)
    sys.exit(2)


def free_port():
    with socket.socket() as s:
        s.bind(("127.0.0.1", 0))
        return s.getsockname()[1]


def until(f, seconds=60, step=0.2):
    end = time.time() + seconds
    while time.time() < end:
        if value := f():
            return value
        time.sleep(step)


def stamp(ahead=0):
    return (datetime.datetime.now(datetime.timezone.utc) + datetime.timedelta(seconds=ahead)).strftime(
        "%Y-%m-%dT%H:%M:%S.%fZ"
    )


def moment(gap=0.5):
    """A time with nothing near it."""
    time.sleep(gap)
    t = stamp()
    time.sleep(gap)
    return t


class Small(Cluster):
    def __init__(s, *flags, **settings):
        super().__init__(*flags, **{"spare_computes": 1, "shared_buffers": "16MiB", **settings})

    def refresh(s):
        st = json.loads(subprocess.run([SILT, "status", "--json"], env=s.env, capture_output=True, text=True).stdout)
        s.bases = [urllib.parse.urlparse(u).netloc for u in st["url"].split(",")]
        s.base = s.bases[0]
        s.nodes = {n["name"]: n for n in st["nodes"]}
        return s.nodes

    def ask(s, method, path, body=None, key=None, token=None, via=0, timeout=60):
        """(status, reply) of one request to one controller. The status is 0 if there is no answer."""
        h = http.client.HTTPConnection(s.bases[via], timeout=timeout)
        try:
            h.request(
                method,
                "/v1" + path,
                None if body is None else json.dumps(body),
                {"Authorization": "Bearer " + (token or s.token), **({"Idempotency-Key": key} if key else {})},
            )
            r = h.getresponse()
            return r.status, json.loads(r.read() or "null")
        except (OSError, http.client.HTTPException) as e:
            return 0, {"message": repr(e)}
        finally:
            h.close()
