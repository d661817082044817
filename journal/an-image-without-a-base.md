# An image without a base

**Problem.** Silt had no container image. The usual `FROM debian` needs a registry and a container
engine. The machines that test Silt have no registry, so that image could never have been tested.

| Option | Time | Size | Needs |
|---|---|---|---|
| `FROM debian:12-slim` and `apt-get install` | not run | | a registry and an engine |
| `mmdebstrap` with `postgresql-15` | 277 s | 473 MB, before Silt and etcd | a mirror, and root or user namespaces |
| **copy the files of installed packages** | 17 s, with the `.deb` | 347 MB, with Silt and etcd | nothing |

One run each, on a busy machine, with a debug build. We chose the third. It is quick enough for every
run of CI, and ships the Postgres and the glibc that the tests ran. The price: the image has no
`apt`, it is only as fresh as the machine that built it, and the few files that packages' scripts
would make (`/etc/passwd`, the bundle of authorities, a locale) are made by hand.

**What went wrong.** Packages hold absolute links. The script wrote the image's `openssl.cnf` through
one, and so overwrote a file of the machine that ran it. It now makes every link relative before it
writes anything.

## Three choices for the single container

- **No TLS by default.** A self-signed certificate would have to reach each CI job before its first
  request. The nodes' own ports stay on loopback; only the two for users are opened, by a variable
  that the image sets and a plain `silt up` does not.
- **A chosen token.** Tokens are signed, and a job cannot read its service's files. So a controller
  can be given a text that stands for the first token, and is revoked with it.
- **A trial start.** `silt up` used to succeed where no compute could start. It could make a tenant
  and query it, but that leaves rows in the catalog and the audit log, and helps no node that systemd
  starts. Instead each compute host starts one Postgres as far as a spare goes before it serves. That
  catches bad settings and too little memory, but nothing that fails only once a branch is read.
  The first trial always passed: the launcher took the end of a dead Postgres's socket for its handshake.
