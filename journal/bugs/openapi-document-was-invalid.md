# The OpenAPI document was invalid

**How it showed.** `openapi-spec-validator` refused `/openapi.json`, and `openapi-python-client` made no client from it.

**Cause.** The format requires a description of each response, and the handlers gave none for a success. The two headers were named only in prose.

**Fix.** The step that completes the document gives each response a description, and each operation its header.

**Test.** `tools::integrations::the_openapi_document_is_valid_and_names_the_key_for_repeats` runs the validator, and shows that it refuses a response with no description.
