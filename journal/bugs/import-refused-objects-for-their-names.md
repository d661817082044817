# An import refused sound objects for their names

**Showed** as `cannot give away procedure public.twin(integer,integer): procedure name "public.twin" is not unique`, after all files were copied.

**Cause.** Each object of a superuser was given away by `ALTER … OWNER`, under the name that `pg_identify_object` prints. Postgres does not read all of those back:
it also matches a procedure's arguments against those that include output. An aggregate without arguments had needed a special case before.

**Fix.** Objects are given away by OID, through `pg_shdepend` and `REASSIGN OWNED`. Grants on routines spell out `IN`.

**Cost.** A role is created and dropped for each object, or for each thousand large objects.

**Test.** `no_object_is_refused_for_its_name`.
