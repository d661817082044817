# A password was logged if its option's name was quoted

**Found by** a model's review of the fix for [secrets in logs](logs-kept-secrets.md).

**The fault.** `silt logs` showed all of a failed `CREATE USER MAPPING … OPTIONS ("password" 'x')`.

**The cause.** The pattern allowed a closing quote only before `=` or `:`.

**The fix.** It allows one before a literal too.

**The cost.** None.

**Test.** `a_password_is_withheld_however_it_is_written`.
