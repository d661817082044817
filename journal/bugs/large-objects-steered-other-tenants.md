# One tenant's large objects steered another's fill

A host lists the catalog pages that any tenant's computes read. Large objects are kept in a catalog, so after one tenant had read 2,500 pages of them,
another's fill fetched 2,534 pages for a compute that read none of those. That also used up its credit.

Only the first 256 blocks of each catalog now enter the host's list. A timeline's own profile still has the rest.
A list for each tenant would have lost the list's purpose, which is to serve a tenant's first run.
