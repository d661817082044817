SELECT
    (SELECT coalesce(json_agg(ARRAY[nspname, relname]), '[]')
    FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace LEFT JOIN pg_index ON indexrelid = c.oid
    WHERE coalesce(indrelid, c.oid) IN (SELECT inhrelid FROM pg_inherits WHERE inhdetachpending)) AS detached,
    ARRAY(
        SELECT objid::int8 FROM pg_depend
        LEFT JOIN pg_operator o ON (o.tableoid, o.oid) = (refclassid, refobjid)
        JOIN pg_proc p ON p.oid = coalesce(oprcode::oid, CASE refclassid WHEN 'pg_proc'::regclass THEN refobjid END)
        JOIN pg_language l ON l.oid = prolang
        WHERE classid = 'pg_class'::regclass AND lanpltrusted) AS path_dependent
