"""A small client of Postgres's protocol, for requests that drivers do not let one shape."""

import base64
import hashlib
import hmac
import os
import socket
import ssl
import struct
import urllib.parse


def message(kind, body=b""):
    return kind + struct.pack("!I", len(body) + 4) + body


def query(text):
    return message(b"Q", text.encode() + b"\0")


class Wire:
    """One session. `tls` is "1.2" or "1.3", and counts only if the URL asks for TLS."""

    def __init__(s, url, tls="1.3", at=None, receive_buffer=None, **parameters):
        u = urllib.parse.urlsplit(url)
        who, places = u.netloc.rsplit("@", 1)
        user, _, password = who.partition(":")
        host, port = places.split(",")[0].rsplit(":", 1)
        s.at = at or (host, int(port))
        s.socket = socket.socket()
        s.buffer = bytearray()
        if receive_buffer:
            s.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, receive_buffer)
        s.socket.settimeout(60)
        s.socket.connect(s.at)
        s.socket.setsockopt(6, socket.TCP_NODELAY, 1)
        if "sslmode=" in u.query:
            s.socket.sendall(struct.pack("!II", 8, 80877103))
            assert s.socket.recv(1) == b"S"
            c = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
            c.check_hostname = False
            c.verify_mode = ssl.CERT_NONE
            if tls == "1.2":
                c.maximum_version = ssl.TLSVersion.TLSv1_2
            s.socket = c.wrap_socket(s.socket)
        parameters = {"user": urllib.parse.unquote(user), "database": u.path[1:], **parameters}
        body = struct.pack("!I", 3 << 16) + b"".join(f"{k}\0{v}\0".encode() for k, v in parameters.items()) + b"\0"
        s.send(struct.pack("!I", len(body) + 4) + body)
        while True:
            kind, body = s.read()
            if kind == b"E":
                raise ConnectionError(body)
            if kind == b"K":
                s.key = body
            if kind == b"Z":
                return
            if kind == b"R" and body[3] == 10:
                first = "n=,r=" + base64.b64encode(os.urandom(18)).decode()
                s.send(message(b"p", b"SCRAM-SHA-256\0" + struct.pack("!I", len(first) + 3) + b"n,," + first.encode()))
            if kind == b"R" and body[3] == 11:
                challenge = body[4:].decode()
                f = dict(p.split("=", 1) for p in challenge.split(","))
                salted = hashlib.pbkdf2_hmac("sha256", password.encode(), base64.b64decode(f["s"]), int(f["i"]))
                key = hmac.digest(salted, b"Client Key", "sha256")
                last = "c=biws,r=" + f["r"]
                signed = hmac.digest(hashlib.sha256(key).digest(), f"{first},{challenge},{last}".encode(), "sha256")
                s.send(
                    message(b"p", f"{last},p=".encode() + base64.b64encode(bytes(a ^ b for a, b in zip(key, signed))))
                )

    def send(s, data):
        s.socket.sendall(data)

    def take(s, count):
        while len(s.buffer) < count:
            data = s.socket.recv(1 << 16)
            if not data:
                raise EOFError("the server has closed the connection")
            s.buffer += data
        data = bytes(s.buffer[:count])
        del s.buffer[:count]
        return data

    def read(s):
        header = s.take(5)
        return header[:1], s.take(struct.unpack("!I", header[1:])[0] - 4)

    def close(s):
        s.socket.close()
