# A reset brought passwords that should have opened nothing

**How it showed.** `pr` was a fork of `stage`, and `worker` a fork of `pr`. Then `stage` was protected and got a new password, and both forks were reset. That password did not open `pr`, but it opened `worker`.
Likewise, after `silt branch rotate-password` on a parent, a reset gave its fork the passwords that the rotation had voided.

**Cause.** A fork shares its parent's password epoch. A reset gave it a new one only if the parent itself had been protected, and not if the parent had left that epoch.

**Fix.** A fork keeps a shared epoch through a reset only if a new fork of its parent would get the same one.

**Cost.** After such a reset, none of the parent's passwords opens the fork. Taking the parent's new epoch would mend that, but an operator's replacement takes the same path and must not.

**Test.** `security::role_passwords::forks_of_protected_branches_and_rotations_void_passwords`.
