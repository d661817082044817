# Comparing a copy with its source

A model's outside test found a dozen ways in which a copy over SQL differed from its source in silence. The rehearsal heard only of statements that failed.
But a statement can succeed and make something else, and `pg_dump` passes over some objects.

One query, `objects.sql`, now describes both sides by name: objects, members of extensions, owners, privileges with their grantors, columns, parents,
policies, the functions that each object calls, and where row security applies to `app`.

| Question | Chosen | Not chosen |
|---|---|---|
| When | after the rehearsal, so that a refusal comes before any row, and the plan can still change | after the load, which runs the same steps |
| What | facts from the catalogs | two dumps, which lack what `pg_dump` passes over; definitions, which Postgres does not print as it read them |
| A difference that the manual lists | is named | a refusal, which would stop most hosted sources |
| Any other | needs `--partial` | |

The other options were reasoned about, and not built. The comparison's first catch was in a fix: the lost grants of [a table in an extension](bugs/copy-dropped-a-member-of-an-extension.md).

Its first version refused sound sources, as copies of every installed extension showed: 18 spells `json` otherwise than 15, a script had granted on a schema that was no member,
and another had set the session's search path. In the database that Postgres 15's regression suite leaves, it found only the order of eleven tables' columns.

It costs one query on each side, which took half a second for 2,000 tables (one run). It cannot see into a function whose body is a string.
Names are the present ones, so a view or a function that is renamed just as a copy begins can fail that copy.

A seeded test makes sources from parts, and asks each role the same questions on both sides. `SEED=100` gives it other seeds.
