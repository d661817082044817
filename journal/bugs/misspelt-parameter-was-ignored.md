# A misspelt parameter gave a writable URL

**Found by** a model's outside test of the API.

**The fault.** `url?At=` and `url?lsn=` gave the branch's own URL in place of a read-only one. An export or `lsn` likewise went to the head.

**The cause.** Unknown query parameters were ignored.

**The fix.** One layer refuses, on every operation, the parameters that the OpenAPI document does not give it. `deny_unknown_fields` would have missed the
operations that take none, and cannot serve one that takes two sets. The clients of 0.1 and 0.2 send only what is documented.

**The cost.** A later client's new parameter is refused by this release, as a new field of a body is.

**Test.** `every_operation_refuses_a_parameter_that_it_does_not_know`.
