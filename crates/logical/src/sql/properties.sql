-- The database's comment and connection limit. A limit of zero would leave a tenant that no URL opens.
SELECT 'settings' AS phase, format('the %s of the database', what) AS what, sql
FROM pg_database, LATERAL (VALUES
    ('comment', 'COMMENT ON DATABASE app IS ' || quote_literal(shobj_description(oid, 'pg_database'))),
    ('connection limit', CASE WHEN datconnlimit > 0 THEN 'ALTER DATABASE app CONNECTION LIMIT ' || datconnlimit END)
) it(what, sql)
WHERE datname = current_database() AND sql IS NOT NULL
