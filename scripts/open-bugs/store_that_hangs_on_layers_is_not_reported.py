"""Object storage never answers a large put, and takes small ones. Uploads fail, and `silt status` does not say so.

Control: it refuses the large ones.
"""

from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from lib.faults import *

s3, limit, failed = S3(), float("inf"), []


class Proxy(BaseHTTPRequestHandler):
    def relay(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if self.command == "PUT" and len(body) >= limit:
            failed.append(self.path)
            return self.send_error(403) if CONTROL else time.sleep(3600)
        store = http.client.HTTPConnection("127.0.0.1", s3.port)
        store.request(self.command, self.path, body, dict(self.headers))
        reply = store.getresponse()
        self.send_response_only(reply.status)
        for name, value in reply.getheaders():
            if name.lower() != "transfer-encoding":
                self.send_header(name, value)
        self.end_headers()
        attempt(self.wfile.write, reply.read())

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = relay

    def log_message(self, *_):
        pass


server = ThreadingHTTPServer(("127.0.0.1", 0), Proxy)
background(server.serve_forever)
os.environ["AWS_ENDPOINT"] = f"http://127.0.0.1:{server.server_port}"
c = Small("--pageservers", 1, object_store=S3.URL)
sql(c.tenant("t"), "create table big as select sha512(int8send(n)) from generate_series(1, 20000) n")
limit = 100_000
background(c.do, "t/main", "upload")
until(lambda: failed) or unreached("no put was failed")
is_reported = until(lambda: re.search(r"(?i)object.stor", c.cli("status")), 90)
say(c.cli("status"))
verdict(not is_reported, f"{len(failed)} puts failed, unreported")
