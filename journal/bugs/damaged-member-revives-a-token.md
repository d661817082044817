# One damaged member of etcd revived a revoked token

**Showed** after one flipped bit in a member's file: a revoked operator's token made a new token, and purged a tenant.

**Cause.** Tokens, tenants and passwords were read on one member's word.

**Fix.** A second member confirms them. Only routes are still read hastily.

**Cost.** On several members of etcd, most API requests wait for two more round trips to it. Forks, deletions and logins
wait as often as before, but a login asks two members, and needs both.

**Tests.** `a_damaged_member_revives_no_token` and `a_damaged_member_revives_no_password`.
