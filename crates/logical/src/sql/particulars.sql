SELECT
    (SELECT coalesce(json_agg(ARRAY[nspname, relname]), '[]')
    FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace LEFT JOIN pg_index ON indexrelid = c.oid
    WHERE coalesce(indrelid, c.oid) IN (SELECT inhrelid FROM pg_inherits WHERE inhdetachpending)) AS detached,
    ARRAY(
        -- An index takes a function that is not marked immutable only inlined, which a setting prevents.
        SELECT json_build_object('oid', coalesce(
                (SELECT oid FROM pg_constraint WHERE conindid = objid AND contype = 'x'), objid)::int8,
            'pin', coalesce(string_agg(format('DO %L;', format(change, p.oid::regprocedure,
                'IMMUTABLE SET search_path FROM CURRENT')), '') FILTER (WHERE lacks_path), ''),
            'unpin', coalesce(string_agg(format('DO %L;', format(change, p.oid::regprocedure,
                CASE provolatile WHEN 'v' THEN 'VOLATILE' WHEN 's' THEN 'STABLE' ELSE '' END
                    || ' RESET search_path')), '') FILTER (WHERE lacks_path), ''))
        FROM pg_depend JOIN pg_index ON indexrelid = objid
        LEFT JOIN pg_operator o ON (o.tableoid, o.oid) = (refclassid, refobjid)
        JOIN pg_proc p ON p.oid = coalesce(oprcode::oid, CASE refclassid WHEN 'pg_proc'::regclass THEN refobjid END)
        JOIN pg_language l ON l.oid = prolang,
        -- An extension's function may be a superuser's, or have other arguments in the copy.
        LATERAL (SELECT
            'BEGIN ALTER FUNCTION %s %s; EXCEPTION WHEN insufficient_privilege OR undefined_function THEN END',
            NOT EXISTS (SELECT FROM unnest(proconfig) it WHERE it ^@ 'search_path=')) it(change, lacks_path)
        WHERE classid = 'pg_class'::regclass AND lanpltrusted GROUP BY objid) AS late_indexes
