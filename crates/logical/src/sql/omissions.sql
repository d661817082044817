-- What the source has beyond one database's schema and rows.
SELECT format('database %I', datname) AS what, 'one database is copied' AS why
FROM pg_database WHERE NOT datistemplate AND datname <> current_database()
UNION ALL
SELECT format('SUPERUSER of role %I', rolname), 'it gets BYPASSRLS, memberships and grants instead'
FROM pg_roles WHERE rolsuper AND rolname !~ '^pg_'
UNION ALL
SELECT format('REPLICATION of role %I', rolname), 'only a superuser may have it here'
FROM pg_roles WHERE rolreplication AND NOT rolsuper
UNION ALL
SELECT format('prepared transaction %L', gid), 'it has not committed'
FROM pg_prepared_xacts WHERE database = current_database()
UNION ALL
SELECT format('any rows that were added to %s', unnest(extconfig)::regclass),
    format('the table belongs to extension %I', extname)
FROM pg_extension
UNION ALL
SELECT format('index %s', indexrelid::regclass), 'it is invalid, or still being built'
FROM pg_index JOIN pg_class c ON c.oid = indexrelid WHERE NOT indisvalid AND relkind = 'i'
UNION ALL
SELECT format('the pending detach of %s', inhrelid::regclass), 'the copy has it detached'
FROM pg_inherits WHERE inhdetachpending
UNION ALL
SELECT 'the connection limit of the database', 'it is zero'
FROM pg_database WHERE datname = current_database() AND datconnlimit = 0
UNION ALL
SELECT format('replication origin %I', roname), 'only an import of files keeps it'
FROM pg_replication_origin WHERE roname !~ '^pg_'
UNION ALL
SELECT format('the limits of role %s', member::regrole), format('it inherits the grants that the superuser %I gets', rolname)
FROM (SELECT DISTINCT roleid, member FROM pg_auth_members) m JOIN pg_roles r ON r.oid = roleid
WHERE rolsuper AND rolname !~ '^pg_' AND pg_has_role(member, roleid, 'usage')
    AND member IN (SELECT oid FROM pg_roles WHERE NOT rolsuper)
