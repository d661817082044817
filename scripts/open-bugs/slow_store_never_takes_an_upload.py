"""Over a slow link to S3 an upload never ends, though the link could carry it in a minute.

Steps: a proxy lets 1.5 MB a second pass towards S3. Write 90 MB that do not compress, and ask for an upload until
it succeeds, or until the link has carried that much two and a half times.
Expected: the upload ends after about a minute.
Got: every put of a layer times out after 30 s, and begins again. Nothing is stored.
Cause: a request has the client's default limit of 30 s, body included (crates/objects/src/lib.rs:116), and a tenant
puts four layers of 16 MiB at once (crates/layers/src/store.rs:23).
Control: 6 MB a second.
"""

from lib.faults import *

RATE, BYTES = 6e6 if CONTROL else 1.5e6, 90e6
s3, lock, free_at, sent, is_slow = S3(), threading.Lock(), 0, 0, False
server = socket.socket()
server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
server.bind(("127.0.0.1", 0))
server.listen(200)


def pump(source, target, is_towards_s3):
    global free_at, sent
    try:
        while data := source.recv(32768):
            if is_towards_s3 and is_slow:
                with lock:
                    free_at = due = max(free_at, time.time()) + len(data) / RATE
                    sent += len(data)
                time.sleep(max(0, due - time.time()))
            target.sendall(data)
    except OSError:
        pass
    for end in source, target:
        attempt(end.shutdown, socket.SHUT_RDWR)


def accept():
    while True:
        near, far = server.accept()[0], socket.create_connection(("127.0.0.1", s3.port))
        for ends in (near, far, True), (far, near, False):
            threading.Thread(target=pump, args=ends, daemon=True).start()


threading.Thread(target=accept, daemon=True).start()
os.environ["AWS_ENDPOINT"] = f"http://127.0.0.1:{server.getsockname()[1]}"

c = Small("--pageservers", 1, object_store=S3.URL)
url = c.tenant("t")
is_slow = True
noise = " || ".join(f"sha512(int8send(n::bigint * 100 + {k}))" for k in range(15))
sql(url, f"CREATE TABLE big AS SELECT {noise} AS body FROM generate_series(1, 90000) n")
c.cli("compute", "stop", "t/main")
end, ok = time.time() + 220, False
while not ok and sent < 2.5 * BYTES and time.time() < end:
    ok, answer, _ = attempt(c.do, "t/main", "upload", timeout=30)
    time.sleep(1)
say(f"{sent / 1e6:.0f} MB were sent; the upload gives", answer)
is_slow = False
if not ok and sent < 2.5 * BYTES:
    unreached("the proxy was too slow")
verdict(not ok, "the upload does not end")
