-- The definitions in this database that read a setting. Any role may see them.
SELECT text FROM (
    SELECT concat(prosrc, pg_get_function_sqlbody(oid), pg_get_function_arguments(oid))
    FROM pg_proc WHERE oid >= 16384
    UNION ALL SELECT concat(pg_get_expr(polqual, polrelid), pg_get_expr(polwithcheck, polrelid)) FROM pg_policy
    UNION ALL SELECT pg_get_ruledef(oid) FROM pg_rewrite WHERE oid >= 16384
    UNION ALL SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef
    UNION ALL SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE contype = 'c'
    UNION ALL SELECT pg_get_triggerdef(oid) FROM pg_trigger WHERE tgqual IS NOT NULL
    UNION ALL SELECT typdefault FROM pg_type
) AS definitions (text)
WHERE text ILIKE '%current\_setting%'
