"""A proxy before the test's S3. `fault(length)` may name what happens to a large put: "swallow" or "half"."""

from lib.faults import *


def proxy(s3, fault):
    server = socket.create_server(("127.0.0.1", 0), backlog=200)

    def pump(source, target, is_request):
        mode = None
        try:
            while data := source.recv(1 << 18):
                if is_request and not mode and data.startswith(b"PUT "):
                    length = int(re.search(rb"(?i)content-length: (\d+)", data)[1])
                    mode, left = length >= 256 << 10 and fault(length), length + data.index(b"\r\n\r\n") + 4
                if not mode:
                    target.sendall(data)
                elif (left := left - len(data)) == 0 and mode == "half":
                    source.sendall(
                        b"HTTP/1.1 400 Bad Request\r\nContent-Length: 200\r\n\r\n<Error><Code>RequestTimeout"
                    )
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
