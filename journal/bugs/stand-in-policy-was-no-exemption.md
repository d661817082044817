# A copy's stand-in policy passed too much, and came too late

**Found by** a model's outside test of the clients.

| Showed | Cause | Fix |
|---|---|---|
| An ordinary `admin`'s view over forced row security had everybody's rows | `app` takes it over and joins the former superuser, whose policy passed any view's reader | It does so only where that role has a view or rule itself, and then the copy stops |
| A policy that called a superuser's function on its own table never ended | The table's policies ran before the stand-in | Its name now sorts last, so Postgres tries it first. That order is not documented |

**Two faults of this fix,** from another such test. Both now stop the copy.

- A member of an exempt role was no longer refused if that role had only a function, and its view passed row security within that function. The earlier condition is back beside the new one.
- The view of an exempt `admin` or `app` lacked rows under forced row security, for every reader. It had been right only through the leak, where a superuser had some function.

**Cost.** A superuser's view with `security_invoker` counts as a view too, and stops a copy in which `admin` has one of the same table. Before, that view of `admin` leaked.

**Left open.** Such a function still fails under `row_security = off`, or if a policy fails as it is planned. The import names that. Only `BYPASSRLS` would mend it, and that [takes a superuser](copy-changed-row-security.md).
Within such a function `admin`'s view still passes, since a policy cannot tell whose view is read. An earlier copy needs a refresh.

**Test.** `a_superusers_exemption_reaches_its_functions_and_no_view_of_an_ordinary_admin`.

**Since then** [superusers are demoted in place](../demoting-in-place.md), which replaced the policy with `BYPASSRLS`, which mends every case here. The tests are in `end_to_end/copies/roles.rs`.
