# The fuzzer took two internal errors for agreement

**Seen** by reading: any two equal SQLSTATEs agreed, `XX000` and `XX001` too. So an error of stock Postgres could cover
an unrelated one of Silt's.

**Fix.** A code that blames the server (classes 08, 53, 57, 58 and XX) agrees with nothing, and fails the round.

**Test.** `equal_codes_agree_only_if_they_blame_the_statement`.
