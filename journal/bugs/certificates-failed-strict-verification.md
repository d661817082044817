# Python 3.13 refused the cluster's certificates

**Cause.** Its default context verifies strictly. That wants an authority key identifier in a server's certificate, and key usage in the authority's. Neither had them.

**Fix.** Both are set, with the server's own key usage and a subject that names its role. Old certificates cannot be mended in place, since the authority's
key is forgotten once they are made. The existing rotation replaces them. With `--keep-tokens` it reuses the signing key, so no token is voided.

**Test.** `the_clusters_certificates_pass_strict_verification` runs OpenSSL with the flag that Python sets.
