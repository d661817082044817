# `silt diff` failed on a closed `template1`

**Found by** a model's review of the fix for [what a diff missed](diff-trusted-pg-dump.md).

**Showed** as exit code 1 for equal branches, after an import of a server that had revoked `CONNECT` on `template1`.

**Cause.** A diff calls no closed database the same, and `app` cannot open that one.

**Fix.** It names `template1` on standard error and passes over it. Any other closed database still fails it.

**Cost.** A change that `admin` makes in a closed `template1` is not compared.

**Test.** `a_closed_template1_is_named_and_passed_over`.
