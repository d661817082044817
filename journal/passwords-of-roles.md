# Checking a role's password while its Postgres sleeps

Real applications have a role and a password for each service. Silt [ignored those passwords](branch-in-the-user-name.md), because Postgres can check one only once it runs, and a stranger
must not be able to start computes. So the gateway needs the role's SCRAM verifier before its first challenge.

## Where the verifier comes from

| Option | Why not, or why |
|---|---|
| Postgres itself, after a wake | every guess wakes a branch |
| a copy in the catalog, written by the host | stale after a crash, and each fork would need a copy as of its LSN |
| the host if the branch is awake, or else the pages (as at `f173feb`) | two paths, and a stranger's guess opens a superuser's session |
| **`pg_authid`'s stored pages, at the head** | exact, and nothing new is stored |

The host compares the verifier's digest again when it attaches the session. So every copy on the way is a hint, and a gateway may remember one while controllers are down.
The cost of one path: a role's login to a fork has page servers ingest that fork's WAL.

## Which passwords count

Three rules void passwords that are still in `pg_authid`: the upgrade, a fork of a protected branch, and a rotation. None may add work to a fork or its start.

| Option | Why not, or why |
|---|---|
| compare the row's `xmin` with a boundary | `ALTER ROLE … CONNECTION LIMIT` writes a new row with the old password |
| compare with the verifiers at a boundary LSN (as at `f173feb`) | a fork point is pinned, but a rotation's and the upgrade's are not, and the upgrade would have to visit every branch |
| erase the passwords at the first start | a commit in every pull request's run |
| put a tag into the salt | `\password` and most tools send a finished verifier |
| **label the role with the branch's epoch when its password is set** | voiding is a new number in the branch's row, and old passwords have no label |

The label is a row of `pg_shseclabel`, in the transaction that sets the password, so it forks, rolls back and is restored with it. Its class is `pg_auth_members`, which no dump and no view asks for.
The epoch reaches a backend with its session, and not with its compute, so a writer that began before the upgrade need not restart. A branch's first epoch is its id, so a fork of `main` stores nothing.

An imported password has no label. `pg_authid` gets a verifier with keys of zeros, and the catalog has the real one under that placeholder's digest. A null there would not do,
since `PASSWORD NULL` could then not be told from it.

## One salt for two passwords

SCRAM names the salt before the server knows which password the client has. The gateway knows the branch's password in the clear, so it salts that again with the role's salt.
A role without a password gets a salt derived from its login, since a common one would show which roles exist.

The URL's user is challenged with no look-up first, and a run's start must stay so. Hence `~own` for `app`. A second challenge after a failed proof would have avoided that, but libpq refuses one.

A forwarder has the branch's password, yet must not see the hashes, which `app` cannot read either. So it relays the salt and the client's proof, and a gateway checks.
