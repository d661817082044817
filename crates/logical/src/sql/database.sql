-- The columns of `pg_database` differ between versions, so some are read from its row as JSON.
SELECT current_setting('server_version_num')::int / 10000 AS major,
    pg_encoding_to_char(encoding) AS encoding, datcollate AS collation, datctype AS ctype,
    coalesce(fields->>'datlocprovider', 'c') AS provider,
    coalesce(fields->>'datlocale', fields->>'daticulocale', '') AS locale,
    fields->>'daticurules' AS icu_rules
FROM pg_database, to_jsonb(pg_database) fields
WHERE datname = current_database()
