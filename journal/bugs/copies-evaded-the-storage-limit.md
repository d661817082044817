# Copies of a database evaded the storage limit

**Seen.** A fork stored over four times its tenant's `--storage-max` with `STRATEGY FILE_COPY`, and went on writing.

**Cause.** A tenant was measured with a chance in proportion to the WAL that it uploaded, and a copy takes next to none.

**Fix.** The chance goes by the bytes that ingest stored. An owner reports them with every manifest, also with those that
nobody asked for, and a new owner reports what its predecessor may not have.

**Test.** `copies_count_towards_the_storage_limit`.

**Cost.** `confirm_upload` changes on the wire, and makes two more reads of the catalog for a manifest with new layers.
