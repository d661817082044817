# The model of the layers called a missing layer an orphan

**Showed** as `an_owner_that_trusts_its_own_generation_is_caught` failing 3 times in 152.

**Cause.** The test was wrong. Its planted bug can delete a layer that a manifest lists. The model's last step
compared the stored bytes with the listed ones first, and called any difference "orphans remain", which is not among
the symptoms that the test accepts.

**Fix.** The model scrubs before it compares, so the layer is reported as missing. No assertion was removed, and no
symptom was added.
