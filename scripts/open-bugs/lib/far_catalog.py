"""A cluster whose controllers share one member of etcd, and a relay that puts that member further away."""

import multiprocessing
import queue

from lib.faults import *


class Etcd:
    def __init__(s):
        s.dir, s.port, peer = tempfile.mkdtemp(prefix="etcd-"), free_port(), f"http://127.0.0.1:{free_port()}"
        s.url = f"http://127.0.0.1:{s.port}"
        s.process = subprocess.Popen(
            ["etcd", "--data-dir", s.dir, "--listen-client-urls", s.url, "--advertise-client-urls", s.url]
            + [
                "--listen-peer-urls",
                peer,
                "--initial-advertise-peer-urls",
                peer,
                "--initial-cluster",
                "default=" + peer,
            ],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        atexit.register(lambda: (s.process.kill(), s.process.wait(), shutil.rmtree(s.dir, ignore_errors=True)))
        until(lambda: s.count("") is not None) or unreached("etcd does not start")

    def count(s, table):
        ask = ["etcdctl", "--endpoints", s.url, "get", "silt/" + table, "--prefix", "--limit", "1", "-w", "json"]
        return json.loads(subprocess.run(ask, capture_output=True, check=True).stdout).get("count", 0)

    def reads(s):
        """How many reads it has answered."""
        h = http.client.HTTPConnection("127.0.0.1", s.port, timeout=30)
        h.request("GET", "/metrics")
        return int(float(re.search(r"^etcd_mvcc_range_total (\S+)", h.getresponse().read().decode(), re.M)[1]))

    def further(s, round_trip):
        """Another URL of it, so many seconds away."""
        server = socket.create_server(("127.0.0.1", 0))

        def start(f, *a):
            threading.Thread(target=attempt, args=(f, *a), daemon=True).start()

        def take(source, line):
            while data := source.recv(1 << 16):
                line.put((time.monotonic() + round_trip / 2, data))

        def give(line, target):
            while True:
                due, data = line.get()
                time.sleep(max(0, due - time.monotonic()))
                target.sendall(data)

        def serve():
            while True:
                ends = server.accept()[0], socket.create_connection(("127.0.0.1", s.port))
                for source, target in (ends, ends[::-1]):
                    source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    line = queue.SimpleQueue()
                    start(take, source, line)
                    start(give, line, target)

        # In this process, the threads of a load would hold the relay up.
        relay = multiprocessing.get_context("fork").Process(target=serve, daemon=True)
        relay.start()
        atexit.register(relay.kill)
        return f"http://127.0.0.1:{server.getsockname()[1]}"


class OnEtcd(Small):
    """Its calls of the API go to the first controller."""

    def refresh(s):
        nodes = super().refresh()
        s.urls = json.loads(s.cli("status", "--json"))["url"].split(",")
        s.base = urllib.parse.urlparse(s.urls[0]).netloc
        return nodes

    def through(s, number):
        """The same cluster, for a client that knows only that controller."""
        client = object.__new__(Small)
        client.base, client.token = urllib.parse.urlparse(s.urls[number]).netloc, s.token
        client.env = dict(s.env, SILT_URL=s.urls[number], SILT_TOKEN=s.token)
        return client
