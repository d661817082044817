"""Object storage refuses every large put and takes small ones. Uploads fail, and `silt status` says nothing of it.

Control: it refuses all puts.
"""

from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from lib.faults import *

s3, limit, refused = S3(), float("inf"), []


class Proxy(BaseHTTPRequestHandler):
    def relay(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if self.command == "PUT" and len(body) >= limit:
            refused.append(self.path)
            return self.send_error(403)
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
limit = 0 if CONTROL else 100_000
background(c.do, "t/main", "upload")
until(lambda: refused) or unreached("no put was refused")
is_reported = until(lambda: re.search(r"(?i)object.stor", c.cli("status")), 40)
say(c.cli("status"))
verdict(not is_reported, f"{len(refused)} puts were refused, unreported")
