# Forks stop a `main` that was made by a fork

**Open.** Found by a model's outside test of the core.

`is_production` is false for an unprotected branch with a parent, whatever its name. No fix was tried: it could go by the name, unless a forks-only token made the branch.
