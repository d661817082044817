# A copy refused certificates that libpq takes

**Found by** a model's outside test of copies.

**Showed.** `sslmode=verify-full` failed for a certificate from `openssl req -x509` that was its own `sslrootcert`, and for one with the host only as its common name.

**Cause.** Both checks followed the web's rules, which forbid an authority's certificate for a server, and ignore common names.

**Fix.** A self-signed certificate is trusted if it is itself among the roots, and within its dates. The common name counts if no alternative name is of the host's kind.

**Other ways.** OpenSSL would judge as libpq does, but the one binary would then need that library.

**Cost.** None.

**Test.** `a_certificate_is_judged_as_libpq_does`.
