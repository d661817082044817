"""With the default URL and no authority, asyncpg logs in to a server that does not know the password.

Steps: a cluster with TLS, and beside it a mock server with a certificate of its own, which lets anybody in. The default
URL is pointed at the mock's port.
Expected: asyncpg refuses the mock, as libpq does. Got: it connects.
It also prints what some other URLs would do. Control: asyncpg is given the cluster's authority.
"""

import re
import socket
import ssl
from lib.operators import *

ASYNCPG = "import asyncio, asyncpg, sys; asyncio.run(asyncpg.connect(sys.argv[1]))"
c = Small("--tls")
c.cli("tenant", "create", "shop")
default, authority = c.cli("url", "shop/main"), c.dir + "/secrets/authority.pem"
key, certificate = c.dir + "/mock.key", c.dir + "/mock.pem"
request = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=mock".split()
subprocess.run([*request, "-keyout", key, "-out", certificate], check=True, capture_output=True)
tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
tls.load_cert_chain(certificate, key)
listener = socket.create_server(("127.0.0.1", 0))


def let_in(client: socket.socket) -> None:
    client.recv(8)
    client.sendall(b"S")
    with tls.wrap_socket(client, server_side=True) as secured:
        secured.recv(10000)
        secured.sendall(b"R\0\0\0\x08\0\0\0\0S\0\0\0\x18server_version\x0015.0\0Z\0\0\0\x05I")
        secured.recv(1)


def serve() -> None:
    while True:
        attempt(let_in, listener.accept()[0])


def at_the_mock(url: str) -> str:
    return re.sub(r"@[^/]*", f"@127.0.0.1:{listener.getsockname()[1]}", url)


def libpq(url: str) -> bool:
    return bool(attempt(lambda: psycopg.connect(url).close())[0])


def asyncpg(url: str, has_authority: bool) -> bool:
    env = {"HOME": c.dir} | ({"PGSSLROOTCERT": authority} if has_authority else {})
    return not subprocess.run(["/usr/bin/python3", "-c", ASYNCPG, url], env=env, capture_output=True).returncode


threading.Thread(target=serve, daemon=True).start()
if not libpq(default) or not asyncpg(default, True) or libpq(at_the_mock(default)):
    unreached("the default URL does not work as documented")
password = default.split("@")[0].split(":")[2]
for name, url in {
    "the default": default,
    "verify-full, undone for libpq": default + "&sslmode=verify-full&ssl=true",
    "an authority that is not there": default + "&sslrootcert=/absent",
    "a last &": default + "&",
    "the password as a setting": default.replace(password, "none") + "&password=" + password,
}.items():
    say(
        f"{name}: libpq connects {libpq(url)}, with a setting added {libpq(url + '&application_name=a')};",
        f"asyncpg with the authority connects {asyncpg(url, True)}, takes the mock {asyncpg(at_the_mock(url), False)}",
    )
verdict(asyncpg(at_the_mock(default), CONTROL), "asyncpg logs in to a server that it has not checked")
