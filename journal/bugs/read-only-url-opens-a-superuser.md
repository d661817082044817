# A read-only URL opens a superuser

**Open.** Found by a model's outside test of the clients.

Under `--fork-superuser`, `app` is a superuser in the fork's past too, so a read-only URL reads `pg_authid`.

| Through such a URL | Happens |
|---|---|
| `INSERT`, or turning `transaction_read_only` off | refused, as on any standby |
| reading a table | shows that one LSN |
| `pg_authid`, `pg_read_file`, `COPY TO PROGRAM` | work, in that compute's sandbox |
| `ALTER SYSTEM` and a reload | change that compute's settings, and so those of all who use the URL |
| `pg_promote()` | ends that compute; the next shows the same LSN, and the fork is unchanged |
| logging in as `admin` | refused |

A read-only compute belongs to one branch and one LSN, so no other URL shares it.

## Is there a fix?

None was found that keeps such URLs of use.

- Refusing the login ends `silt url --at` and `silt diff` of the past for these forks, since `app` is the URL's role.
- A standby cannot run `ALTER ROLE`. Showing it a changed row of `pg_authid` would be a wrong page, and `app` could no longer read what it could then.
- A session that starts under another role can take its own back.
- Denying programs and files one by one leaves `LOAD` and any function in C that the fork's superuser has made.
