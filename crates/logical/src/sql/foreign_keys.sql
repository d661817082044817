-- Each foreign key between topmost tables, as pairs of a column and the one that it refers to.
SELECT DISTINCT coalesce(pg_partition_root(conrelid)::oid, conrelid)::int8 AS table,
    coalesce(pg_partition_root(confrelid)::oid, confrelid)::int8 AS referenced,
    (SELECT jsonb_agg(ARRAY[own.attname, other.attname])
    FROM unnest(conkey, confkey) pair(own, other)
    JOIN pg_attribute own ON own.attrelid = conrelid AND own.attnum = pair.own
    JOIN pg_attribute other ON other.attrelid = confrelid AND other.attnum = pair.other) AS pairs
FROM pg_constraint WHERE contype = 'f'
