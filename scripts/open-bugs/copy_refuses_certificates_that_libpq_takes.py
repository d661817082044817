"""A copy over SQL cannot verify a self-signed certificate, or one that has the host only as its common name. libpq
can.

Steps: two servers' certificates of X.509 version 3. One is made with `openssl req -x509`, and is its own
sslrootcert. One is signed by an authority, with CN=localhost and no other name. Connect with sslmode=verify-full.
Expected: `silt masking draft` connects, as `psql` does.
Got: "invalid peer certificate: Other(OtherError(CaUsedAsEndEntity))", and "certificate not valid for name". The
first fails with verify-ca too, so the only way on is to verify nothing.
Cause: crates/logical/src/connection/tls.rs:79-81 leaves both checks to the rules of the web's PKI.
Control: a certificate of an authority, with a subjectAltName.
"""

from lib.copies import *

source = Stock(17)
owner, reader = source.shop()
subprocess.run(
    """set -e
    openssl req -x509 -newkey rsa:2048 -nodes -keyout authority.key -out authority.pem -subj /CN=authority -days 2
    openssl req -newkey rsa:2048 -nodes -keyout server.key -out request -subj /CN=localhost
    sign() { echo "$2" > extension; openssl x509 -req -in request -CA authority.pem -CAkey authority.key \\
        -CAcreateserial -days 2 -extfile extension -out $1; }
    sign named.pem subjectAltName=DNS:localhost; sign common.pem basicConstraints=CA:FALSE
    openssl req -x509 -key server.key -out self.pem -subj /CN=localhost -addext subjectAltName=DNS:localhost -days 2
    chmod 600 server.key""",
    shell=True,
    cwd=source.dir,
    check=True,
    capture_output=True,
)
os.chown(source.dir + "/server.key", source.user.pw_uid, source.user.pw_gid)

refused = []
for certificate, root in [("named", "authority")] if CONTROL else [("self", "self"), ("common", "authority")]:
    source.stop()
    source.settings = [
        "ssl=on",
        f"ssl_cert_file={source.dir}/{certificate}.pem",
        f"ssl_key_file={source.dir}/server.key",
    ]
    source.start()
    url = reader.replace("127.0.0.1", "localhost") + f"?sslmode=verify-full&sslrootcert={source.dir}/{root}.pem"
    if subprocess.run([source.bin + "/psql", "-X", "-d", url, "-c", "SELECT"], capture_output=True).returncode:
        unreached("psql refuses it too")
    draft = subprocess.run([SILT, "masking", "draft", "--from", url], capture_output=True, text=True)
    say(certificate + ":", draft.stderr.strip() or "it connects")
    if draft.returncode:
        refused.append(certificate)
verdict(refused, "refused, though libpq takes them: " + ", ".join(refused))
