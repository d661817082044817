# `silt run` took all of `SILT_CA_FILE` for certificates

**Problem.** Found by reading. It split the file after each certificate, and copied it whole for the command.

- A comment beside the cluster's authority counted as another authority. So `PGSSLROOTCERT` was set although gateways showed an
  operator's certificate, and psql failed, as in [an earlier fault](wrong-authority-passed-on.md).
- A private key in the same file went into a temporary file that every user of the machine can read.

**Fix.** Only certificates are compared and passed on. Refusing such files would break bundles that the API's client accepts.

**Tests.** `run_works_when_controllers_and_gateways_have_different_authorities`, and `run_passes_on_no_key_that_is_in_the_file_of_authorities`.
