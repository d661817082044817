-- Each primary key and unique constraint of a plain table, as an index and what then adopts that.
SELECT k.oid::int8, pg_get_indexdef(conindid) AS build,
    format('ALTER TABLE ONLY %s ADD CONSTRAINT %I %s USING INDEX %2$I %4$s %5$s', conrelid::regclass, conname,
        CASE contype WHEN 'p' THEN 'PRIMARY KEY' ELSE 'UNIQUE' END,
        CASE WHEN condeferrable THEN 'DEFERRABLE' END, CASE WHEN condeferred THEN 'INITIALLY DEFERRED' END) AS adopt
FROM pg_constraint k JOIN pg_class c ON c.oid = conrelid JOIN pg_index ON indexrelid = conindid
WHERE contype IN ('p', 'u') AND relkind = 'r' AND relpersistence <> 't' AND c.oid >= 16384
    -- These take more than the two statements.
    AND NOT (indisclustered OR indisreplident OR indisexclusion)
