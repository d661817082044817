# An import resumed a copy that 0.2 had prepared

**Found by** a model's outside test of upgrades.

**Showed.** An upload by 0.2 broke off, and the new program finished it. A superuser's view then had 10 of 300,000 rows, as in 0.2.

**Cause.** Only the package's version told two programs apart, and that had not risen.

**Fix.** A copy records the number of its preparation, and one with another number is made again.

**Cost.** Such an import starts over.

**Test.** `a_copy_that_an_earlier_release_prepared_is_not_resumed`.
