# Tokens that make tokens

**Problem.** Only an operator made tokens, and a forks-only one opened every fork that such tokens had made. So a service that starts agents held the operator's token, and one agent could delete another's fork.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where are a token's limits? | In its row, as before | In the signed token, as with macaroons: narrowing would need no request, but nobody could list or revoke the result |
| How does a revocation reach what the token made? | Each row lists its makers, and each request reads them all | Revoking the descendants in the same commit: there can be more than one transaction holds |
| How does a run's token end if `silt run` is killed? | A token for a branch is good only while that branch is there | A short life that `silt run` renews: the command could not be given a new secret |
| How far back may a token for a branch read? | From when it was made, which is what its URL shows | From the fork: a branch that was masked by SQL would show its old values |
| May it reset its branch? | No | That shows the parent's head, which its maker may never have meant to give |
| What does read-only give? | Requests that are safe by HTTP, and URLs that cannot write | Metadata alone: an agent that investigates needs the data. An operator's token that is read-only would reach exports, so that needs a tenant |

A token for a branch is a forks-only token with a source, which may also use that source. So the rules for a fork's maker, for resets by others and for protection stayed in one place.

**What it costs.** A request of such a token reads one more row for its branch and up to two for each maker. They share one request to etcd, or are compared by the request's own commit.
Each token has a share of its tenant's requests, so a holder can make tokens to take the tenant's whole share. It cannot take another tenant's.
