# What `app` may do

Django's Postgres tests died at `CREATE EXTENSION bloom`, and Rails could not load fixtures.

**Extensions.** The library adds `trusted = true` as Postgres reads a listed extension's control file. Postgres's own rules
then apply: it checks `CREATE` on the database, judges each extension of a `CASCADE` by itself, and lets `app` own the result.
Running the whole statement as a superuser would lose all three. Editing the files would change the distribution's Postgres.
Not every script was written to be trusted, so only numbered versions are, only at creation, and no script may call an ordinary
role's function. That last check does not see an operator or a domain that is made of built-in functions alone, so the default
list has [only scripts that evaluate nothing](bugs/extension-script-ran-owners-code.md).

**Parameters.** `GRANT SET` would need a write to every existing branch, and an import's sanitizer revokes such grants. The library
changes who may set them in memory instead, which costs other roles' logins 13 stores.

**Superuser forks.** The mark is on the branch, for life, and forks inherit it: a superuser can always leave itself a way back.
A reset takes the parent's state and a restore the branch's own past, so no marked state reaches an unmarked branch. The host runs
`ALTER ROLE` before the first session. That costs those forks two local sessions and a commit, and others nothing.
