# `silt run` and the Action passed on an authority that did not vouch for the gateway

**Problem.** Given `PGSSLROOTCERT`, libpq verifies the certificate even under `sslmode=require`. Both set it to the file that vouches for controllers.
With an HTTPS balancer before the controllers, or an operator's certificate on gateways alone, psql then failed. The Action also set it for the
whole job, and so for every other Postgres server that the job reaches.

| Option | Verdict |
|---|---|
| Never set it | libpq has channel binding, but asyncpg would check nothing |
| Add the system's authorities | Under `require` no name is checked, so asyncpg would take any public certificate |
| Try the gateway first, and leave it out if that fails | An impostor could switch the check off |
| Ask the controller | Chosen. `/v1/tenants/NAME/authority` gives the cluster's, and says whether gateways show another |

`silt run` passes on both, or sets no `PGSSLROOTCERT` if gateways show an operator's certificate and the user trusts only the cluster's authority.
The Action gives the file as an output.

**Cost.** With TLS, one request beside the fork's, at the same time.

**Test.** `run_works_when_controllers_and_gateways_have_different_authorities`.
