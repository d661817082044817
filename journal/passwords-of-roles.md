# Checking a role's password while its Postgres sleeps

A new user's application relied on row-level security, with a role and a password for each service. Silt
[ignored those passwords](branch-in-the-user-name.md), because Postgres can check one only once it runs, and a stranger
must not be able to start computes. So the gateway needs the role's SCRAM verifier, before its first challenge.

| Where the verifier comes from | Why not, or why |
|---|---|
| Postgres itself, after a wake | every guess wakes a branch |
| a copy in the catalog, written by the host | stale after a crash: a new password fails until something else wakes the branch. Each fork would need a copy as of its LSN |
| a cache, filled by one brief wake | each change of the head lets a stranger start a compute again |
| **`pg_authid`'s stored pages** | exact at any LSN, and nothing new is stored |

Only the last was built. It was short because the reader of catalog pages existed already, for sequences. For an awake
branch, a read at the head would have page servers ingest a fork's WAL, which a run otherwise never needs. So the host is
asked instead. The host also compares the verifier again when it attaches the session. That makes every copy on the way a
hint, and lets a gateway remember one while controllers are down.

## One salt for two passwords

SCRAM names the salt before the server knows which password the client has. The branch's password is known to the
gateway in the clear, so it is salted again with the role's salt, which takes a millisecond. A role without a password
gets a salt derived from its login. The gateway's common salt would have shown which roles exist.

The URL's login, `app.tenant.branch`, was challenged without waiting for any lookup, and the lookup of a starting fork's
roles would wait for its start. To keep that, this one login takes only the branch's password.

## Which passwords did a fork inherit?

The first idea was to compare the row's `xmin` with the fork's first transaction id. But `ALTER ROLE ... CONNECTION
LIMIT` writes a new row with the old password. Setting a password draws a new salt, so the verifier is compared with
all those at the fork point, whose pages are pinned anyway. That also covers a role that was renamed.

## Under faults

For 40 s, 34 clients logged in with right, old and guessed passwords while one password kept changing and five kinds of process
were killed. No wrong password got in, and 1,271 guesses at an idle branch gave it no compute time. But 3 of 49 logins with a
password that had just been set were told that it was wrong, which no driver retries. A gateway that goes by memory now says
that it cannot check.
