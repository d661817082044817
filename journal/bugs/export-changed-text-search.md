# A search found nothing in an export

**Found by** a model's outside test of copies.

**Showed** as 0 rows in an export for a text search that found 2 on the branch.

**Cause.** Hosts gave Postgres `english`, and the export left it at its built-in `simple`.

**Fix.** One list holds the defaults on which answers depend, for hosts and exports. What an operator sets with a host's `--postgres-setting` is not known to
a controller, and is not exported.

**Cost.** None.

**Test.** `an_export_has_the_defaults_on_which_answers_depend`.
