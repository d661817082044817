-- The stored generated columns of one table. This runs under the source's search path.
SELECT pg_catalog.format('"%s"', pg_catalog.replace(attname::pg_catalog.text, '"', '""')) AS name,
    pg_catalog.format('(%s)::%s', pg_catalog.pg_get_expr(adbin, adrelid),
        pg_catalog.format_type(atttypid, atttypmod)) AS expression
FROM pg_catalog.pg_attribute JOIN pg_catalog.pg_attrdef
    ON adrelid OPERATOR(pg_catalog.=) attrelid AND adnum OPERATOR(pg_catalog.=) attnum
WHERE attrelid OPERATOR(pg_catalog.=) :table::pg_catalog.regclass::pg_catalog.oid
    AND attgenerated OPERATOR(pg_catalog.=) 's'
