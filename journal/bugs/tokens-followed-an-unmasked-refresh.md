# Tokens followed an unmasked refresh

A token with `--from main`, made for a masked copy, forked the originals after `--refresh --unmasked`. The controller kept such tokens
after any new load, and cannot see whether one was masked. The request to replace a branch now says so, and by default it was not.

Ending the tokens only if the load before was masked would spare a tenant that never masks. But its rows may have been masked by `UPDATE`
before the token was made, which nothing records. Such a tenant loses nothing by a forks-only token without `--from`, unless it has other branches to hide.
