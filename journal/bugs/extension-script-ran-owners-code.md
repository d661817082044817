# A listed extension's script ran the owner's code as a superuser

Reading the listed scripts beside Postgres's function manager showed two holes, and a test showed each.

- `earthdistance` 1.1 parses `'(0)'::cube`. If `app` has a composite type of that name in the target schema, parsing checks the
  domain of its field, as a superuser. The check can call `pg_read_file`, and no hook sees the lookup of a built-in function.
- Postgres does not ask `needs_fmgr_hook` about a function that has a `SET` clause, so any function of `app`'s could avoid the
  check of its owner. Postgres calls `fmgr_hook` for just those, and the check now runs there too.

For the first, two guards were considered and not built. Refusing a schema that holds an ordinary role's objects refuses nearly every
`public`, and races with other sessions. Allowing a script only immutable functions would refuse PostGIS's own `DO` blocks.

So the default list keeps the scripts that only declare objects, and name none but their own and built-in ones. That removes
`earthdistance`, and `postgis`, whose 43,000 lines run `DO` blocks, an `INSERT` and an `ANALYZE`. No way through PostGIS was shown,
and none was ruled out. The cost: those two take an operator, or a tenant whose forks have a superuser.

What is promised of `app` holds for the default list. An operator who adds to it does what marking an extension as trusted does in stock Postgres.
So does one who reads a tenant's view as `admin`: to run its functions as anybody else would change what Postgres answers. Both stay among the known issues.
