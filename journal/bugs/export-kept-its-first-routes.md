# An export kept its first routes

**Found by** a model's outside test of the operator's tools. With all page servers replaced one by one, an export hung for 120 s and broke off.

**Cause.** It read the routes once.

**Fix.** It reads them every 2 s, beside its work, and keeps the last ones while the catalog is away.

**Cost.** Those reads.

**Test.** `an_export_goes_on_when_its_page_server_is_replaced`.
