# A reset ignored the fields of a restore

**Found by** a model's outside test of the clients and the API.

**Showed** when `at` and `keep_as` were sent to `reset` by mistake. It succeeded, dropped the fork's rows, and kept nothing.

**Cause.** Unknown fields were refused by the reader of a body, and an operation that takes none has no such reader.

**Fix.** Each such change reads a body with no fields, so an empty one and `{}` pass. The test goes through the OpenAPI document, so none is forgotten.
A layer in front of all routes was tried first, but it read bodies before tokens.

**Test.** `a_change_that_takes_no_body_refuses_one_with_fields`.
