"""etcd behind a relay that gives it a small and fixed capacity, and a steady stream of runs."""

import asyncio
import collections
import logging
import math
import statistics

from lib.faults import *

DATA, RST_STREAM = 0, 3
# It warns of each write to an etcd that has ended.
logging.getLogger("asyncio").setLevel(logging.ERROR)


class NarrowEtcd:
    """One member, which begins `rate` requests a second in the order of their arrival. `None` is no limit.

    It is kinder than a saturated etcd: a request that its sender has given up costs nothing, a scan or a commit
    costs no more than the read of a row, and pings are answered at once.
    """

    def __init__(s):
        s.dir, s.port, peer = tempfile.mkdtemp(prefix="etcd-"), free_port(), f"http://127.0.0.1:{free_port()}"
        s.direct = f"http://127.0.0.1:{s.port}"
        s.process = subprocess.Popen(
            [
                "etcd",
                "--data-dir",
                s.dir,
                "--listen-client-urls",
                s.direct,
                "--advertise-client-urls",
                s.direct,
                "--unsafe-no-fsync",
            ]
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
        s.rate, s.waiting, s.asked, s.served = None, collections.OrderedDict(), [], []
        s.server = socket.create_server(("127.0.0.1", 0))
        s.url = f"http://127.0.0.1:{s.server.getsockname()[1]}"
        threading.Thread(target=asyncio.run, args=(s.serve(),), daemon=True).start()

    def count(s, table):
        ask = ["etcdctl", "--endpoints", s.direct, "get", "silt/" + table, "--prefix", "--limit", "1", "-w", "json"]
        return json.loads(subprocess.run(ask, capture_output=True, check=True).stdout).get("count", 0)

    def kinds(s, start, end):
        """The requests that came between two times, by kind."""
        return collections.Counter(kind for at, kind in s.asked[:] if start <= at < end)

    def waits(s, start, end):
        """How long each request has waited that was served between two times."""
        return sorted(wait for at, wait in s.served[:] if start <= at < end)

    async def serve(s):
        s.arrived = asyncio.Event()
        s.listener, due = await asyncio.start_server(s.connection, sock=s.server), 0
        while True:
            if not s.waiting:
                s.arrived.clear()
                await s.arrived.wait()
                due = max(due, time.time())
            # A late wake-up is made good, so a busy machine does not lower the capacity.
            elif s.rate and due > time.time():
                await asyncio.sleep(due - time.time())
            else:
                (target, _), (since, frames) = s.waiting.popitem(last=False)
                target.write(b"".join(frames))
                s.served.append((time.time(), time.time() - since))
                due = due + 1 / s.rate if s.rate else 0

    async def connection(s, source, back):
        replies, target = await asyncio.open_connection("127.0.0.1", s.port)
        for end in (back, target):
            end.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

        async def frame_of(reader):
            head = await reader.readexactly(9)
            return head + await reader.readexactly(int.from_bytes(head[:3], "big"))

        async def answer():
            while True:
                back.write(await frame_of(replies))

        async def ask():
            target.write(await source.readexactly(24))
            while True:
                frame = await frame_of(source)
                key = target, frame[5:9]
                if frame[3] == DATA and key in s.waiting:
                    s.waiting[key][1].append(frame)
                elif frame[3] == DATA and (kind := kind_of(frame[14:])):
                    s.asked.append((time.time(), kind))
                    s.waiting[key] = time.time(), [frame]
                    s.arrived.set()
                else:
                    if frame[3] == RST_STREAM and key in s.waiting:
                        # etcd still gets the bytes, after the reset, so that both ends count the same window.
                        frame += b"".join(s.waiting.pop(key)[1])
                    target.write(frame)

        both = [asyncio.create_task(ask()), asyncio.create_task(answer())]
        await asyncio.wait(both, return_when=asyncio.FIRST_COMPLETED)
        for task in both:
            task.exception() if task.done() else task.cancel()
        for key in [key for key in s.waiting if key[0] is target]:
            del s.waiting[key]
        back.close(), target.close()


def kind_of(message):
    """A read begins with its key, and a commit with a comparison or a write."""
    if table := re.search(rb"silt/([a-z-]+)", message):
        return table[1].decode() if table.start() <= 3 else "COMMIT"


class Runs:
    """Begins runs at a steady rate, however the earlier ones fare. None is repeated."""

    def __init__(s, c, tenants):
        s.c, s.tenants, s.begun, s.beginnings, s.ended = c, tenants, 0, [], []
        atexit.register(s.end_all)

    def one(s, tenant):
        s.beginnings.append(began := time.time())
        code, text = s.c.run("run", tenant + "/main", "--", "psql", "-Xc", "select 1")
        error = re.findall("(?:error|FATAL): .*", text)[:1]
        s.ended.append(
            (began, time.time(), code == 0, re.sub(r"t\d+/|(run-)?[0-9a-f]{16,}|\d{4,}", "", "".join(error))[-170:])
        )

    def offer(s, rate, seconds):
        """Returns when it began and ended."""
        start = time.time()
        for number in range(round(rate * seconds)):
            time.sleep(max(0, start + number / rate - time.time()))
            background(s.one, s.tenants[s.begun % len(s.tenants)])
            s.begun += 1
        time.sleep(max(0, start + seconds - time.time()))
        return start, time.time()

    def processes(s, word=""):
        """This cluster's runs and their watchers."""
        found = []
        for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
            line = title(pid)
            if word in line and (" run t" in line or "--after-input" in line):
                ok, variables, _ = attempt(lambda: open(f"/proc/{pid}/environ", "rb").read())
                if ok and f"SILT_DIR={s.c.dir}\0".encode() in variables:
                    found.append(pid)
        return found

    def end_all(s):
        for pid in s.processes("--after-input") + s.processes():
            attempt(os.kill, pid, signal.SIGKILL)
