# How a client knows that it has reached the gateway

**Problem.** URLs said `sslmode=require`, under which libpq takes any certificate. A relay on loopback with another certificate carried a whole
session. node-postgres does verify under that mode, and so could not connect at all.

| Default URL | Verdict |
|---|---|
| `sslmode=verify-full&sslrootcert=PATH` | The controller does not know the path, the URL fails in a container or on another machine, and rust-postgres refuses both settings |
| `sslmode=require&channel_binding=require` | Chosen. It needs no file, and a password of 128 random bits cannot be guessed from a proof that an impostor has seen |
| The same, with `sslrootcert` added by `silt url` | It would protect asyncpg as well, but rust-postgres refuses it, and the API's URLs would stay as they are |

**Drivers without channel binding.** asyncpg sends the setting to the server. The gateway could refuse such a login, so that nobody relied on it
unawares. But it cannot tell those logins from ones that have checked the authority through `PGSSLROOTCERT`, as under `silt run`, and an impostor
would not refuse. So it drops the setting, and such drivers get a URL of their own with `verify-full`. No one URL suits all:
[the attempts](bugs/two-gateways-and-one-host-drivers.md).

So with the default URL and no authority, asyncpg takes any server. **That stays open.** A model's review of the known bugs asked for a default that fails closed.
[A script](../scripts/open-bugs/asyncpg_takes_any_server_with_the_default_url.py) tries these with libpq and asyncpg 0.27, on a cluster and on a mock that lets anybody in.
What rust-postgres does is read from its parser.

| Added to the URL | asyncpg refuses the mock | But |
|---|---|---|
| `sslmode=verify-full&ssl=true`, of which only libpq takes the second for `require` | yes | rust-postgres refuses both settings |
| `sslrootcert=/absent` | yes | rust-postgres refuses it, and it overrides `PGSSLROOTCERT` |
| a last `&`, which asyncpg cannot parse | yes | libpq fails once a user appends `&name=value` |
| `password=`, with a false one before the `@` | no | |

With each of them, asyncpg also fails on the true gateway although it has the authority, which works today. None of the settings that rust-postgres accepts
makes asyncpg check a certificate, so a URL for both can only break asyncpg altogether.

The forms are made from the default URL by one function in `silt-api`. The controller and the commands both call it, so `silt run --driver` makes no further request.

**The hash** for `tls-server-end-point` is that of the certificate's own signature, which RSA-PSS keeps in its parameters. Ed25519 has none, and libpq
cannot bind to it, so such a certificate is refused when it is loaded. A connection holds its certificate and hash together; a renewal during
a login would otherwise fail it.

**Renewal** rereads the two files each second. A signal would need a hook in every tool that renews, and a watch on the directory misses swapped links.
A pair that does not match, or is outside its dates, leaves the last one in use. At a start, dates only log an error: a controller that stayed down
over them would also stop waking branches for clients that bind.

Ports for nodes and for monitoring keep the cluster's certificates, whose names say the role.

**Cost.** No round trip. One hash for each certificate, and two small reads a second.
