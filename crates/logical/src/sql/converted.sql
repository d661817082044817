-- Definitions travel in UTF-8, and some letters of these encodings do not come back from that as they were.
SELECT format('a letter of %s', pg_describe_object(catalog, id, 0)) AS what,
    'it becomes the one that is the same in Unicode' AS why, true AS essential
FROM (
    SELECT tableoid, oid, concat(prosrc, pg_get_function_sqlbody(oid), pg_get_function_arguments(oid)) FROM pg_proc WHERE oid >= 16384
    UNION ALL SELECT tableoid, oid, pg_get_ruledef(oid) FROM pg_rewrite WHERE oid >= 16384
    UNION ALL SELECT tableoid, oid, pg_get_constraintdef(oid) FROM pg_constraint WHERE oid >= 16384
    UNION ALL SELECT tableoid, oid, pg_get_triggerdef(oid) FROM pg_trigger WHERE NOT tgisinternal
    UNION ALL SELECT tableoid, oid, pg_get_expr(adbin, adrelid) FROM pg_attrdef
    UNION ALL SELECT tableoid, oid, concat(pg_get_expr(polqual, polrelid), pg_get_expr(polwithcheck, polrelid)) FROM pg_policy
    UNION ALL SELECT 'pg_class'::regclass, indexrelid, pg_get_indexdef(indexrelid) FROM pg_index WHERE indexrelid >= 16384
    UNION ALL SELECT 'pg_type'::regclass, enumtypid, enumlabel FROM pg_enum
    OFFSET 0
) definitions(catalog, id, text)
WHERE getdatabaseencoding() ~ '^EUC_' AND convert_from(convert_to(text, 'UTF8'), 'UTF8') <> text COLLATE "C"
