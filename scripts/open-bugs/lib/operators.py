"""Small clusters as an operator has them: on S3, or of an earlier release."""

import os
import re
import socket
import sys

from lib.cluster import *

CONTROL = "control" in sys.argv[1:]


def unreached(why):
    say("never reached the question:", why)
    sys.exit(2)


def until(f, seconds=60):
    """The first true result of f, or None."""
    end = time.time() + seconds
    while time.time() < end:
        ok, result, _ = attempt(f)
        if ok and result:
            return result
        time.sleep(0.3)


def copy(source, target):
    subprocess.run(["cp", "-a", source, target], check=True)


def free_port():
    while True:
        port = random.randrange(20000, 30000)
        try:
            with socket.socket() as s:
                s.bind(("127.0.0.1", port))
            return port
        except OSError:
            pass


def spawn(argv, log, **more):
    p = subprocess.Popen(list(map(str, argv)), stdout=open(log, "a"), stderr=subprocess.STDOUT, **more)
    atexit.register(lambda: (p.kill(), p.wait()))
    return p


def scratch(name):
    d = tempfile.mkdtemp(prefix=name + "-")
    os.chmod(d, 0o755)
    atexit.register(shutil.rmtree, d, True)
    return d


class Small(Cluster):
    """A cluster that takes little memory, and may have several controllers or an earlier release's program."""

    def __init__(s, *flags, program=SILT, **settings):
        s.program = program
        if program == SILT:
            settings = {"spare_computes": 1, "shared_buffers": "16MiB", **settings}
        super().__init__(*flags, **settings)

    def run(s, *a, timeout=300):
        return subprocess.run([s.program, *map(str, a)], env=s.env, capture_output=True, text=True, timeout=timeout)

    def cli(s, *a, check=True, timeout=300):
        r = s.run(*a, timeout=timeout)
        if check and r.returncode:
            raise ApiError(f"silt {a}: {r.stderr.strip()}")
        return r.stdout.strip() if "--json" in a or a[0] in ("url", "lsn") else (r.stdout + r.stderr).strip()

    def refresh(s):
        super().refresh()
        s.base = s.base.split(",")[0]
        return s.nodes

    def close(s):
        super().close()
        for f in glob.glob("/dev/shm/silt" + re.sub(r"[^A-Za-z0-9]", "-", os.path.realpath(s.dir)) + "-*"):
            os.remove(f)


class S3:
    """The project's test server. Clusters that are made after it use it with object_store=S3.URL."""

    URL = "s3://silt/c"

    def __init__(s):
        s.dir, s.port = scratch("s3"), free_port()
        os.mkdir(s.dir + "/data")
        s.start()
        os.environ.update(
            AWS_ENDPOINT=f"http://127.0.0.1:{s.port}",
            AWS_ALLOW_HTTP="true",
            AWS_REGION="us-east-1",
            AWS_ACCESS_KEY_ID="silt-test",
            AWS_SECRET_ACCESS_KEY="silt-test",
        )

    def start(s):
        s.process = spawn(
            [os.path.dirname(SILT) + "/silt-test-s3", s.dir + "/data", "--listen", f"127.0.0.1:{s.port}"],
            s.dir + "/log",
        )
        until(lambda: socket.create_connection(("127.0.0.1", s.port)).close() is None) or unreached("S3 does not start")

    def stop(s):
        s.process.kill()
        s.process.wait()
