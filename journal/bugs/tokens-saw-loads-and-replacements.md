# Tokens reached a half-loaded branch, and followed any replacement

Any token without `--from` could fork the branch that an import was loading. A tenant's token could also get its URL, and so write to it
while a superuser created an extension there. A branch that is made empty is now marked, and is the operators' alone.

A token with `--from masked` stayed good when an operator replaced `masked` by `main`, and after a rescue, which can lose the commits
that masked it. Both now end such tokens, as a reset does. Only a replacement by a marked branch keeps them, since that shares no past with the tenant.

Comparing the rescue's end with the token's LSN would spare the tokens after a harmless rescue, but a second rescue would hide the first.
