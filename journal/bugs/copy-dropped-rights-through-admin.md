# In a copy, `app` lost what it had through `admin`

**Found by** a model's review of the fix for [row security in copies](copy-changed-row-security.md).

**Showed.** The import succeeded, and `app` was denied every table.

**Cause.** `app` took over from `admin` only if that owned something. Otherwise it kept its own memberships, but not the one in `admin`, which is a superuser here.

**Fix.** It also takes over if it is a member of an `admin` that has a part in the database, or is a member of another role.

**Cost.** `app` has more privileges than in the source, which the import says; if that would free it from row security, the copy is refused. Other members of `admin` still lose that membership, which is named.

**Test.** `app_keeps_what_it_had_through_admin`.

**Since then** [superusers are demoted in place](../demoting-in-place.md), which replaced this fix: `admin` is copied like any other role. The tests are in `end_to_end/copies/roles.rs`.
