-- What the source has beyond one database's schema and rows.
SELECT format('database %I', datname) AS what, 'one database is copied' AS why
FROM pg_database WHERE NOT datistemplate AND datname NOT IN (current_database(), 'postgres')
UNION ALL
SELECT format('%s of role %I', powers, rolname), 'no role gets more power than app has'
FROM pg_roles, concat_ws(', ', CASE WHEN rolsuper THEN 'SUPERUSER' END,
    CASE WHEN rolreplication THEN 'REPLICATION' END, CASE WHEN rolbypassrls THEN 'BYPASSRLS' END) powers
WHERE powers <> '' AND rolname <> 'admin'
UNION ALL
SELECT format('prepared transaction %L', gid), 'it has not committed'
FROM pg_prepared_xacts WHERE database = current_database()
UNION ALL
SELECT format('any rows that were added to %s', unnest(extconfig)::regclass),
    format('the table belongs to extension %I', extname)
FROM pg_extension
UNION ALL
SELECT format('the contents of %s', oid::regclass), 'it is unlogged, and the source is a standby'
FROM pg_class WHERE relkind IN ('r', 'S') AND relpersistence = 'u' AND pg_is_in_recovery()
