-- The columns that rules are written for. A partition follows its topmost table, so that table's
-- columns also answer for the keys and constraints of its partitions.
WITH RECURSIVE bases(type, base, modifier, is_required) AS (
    SELECT oid, oid, -1, false FROM pg_type WHERE typtype <> 'd'
    UNION ALL
    SELECT oid, base, greatest(modifier, typtypmod), is_required OR typnotnull
    FROM pg_type JOIN bases ON typbasetype = type
),
attributes AS (
    SELECT coalesce(pg_partition_root(attrelid)::oid, attrelid) AS root, attrelid, attnum, attname,
        attnotnull OR EXISTS (
            SELECT FROM pg_constraint WHERE conrelid = attrelid AND contype = 'c' AND conkey = ARRAY[attnum]
                AND pg_get_constraintdef(oid) ~ 'IS NOT NULL'
                AND strpos(pg_get_constraintdef(oid), format('(%I IS NULL) OR ', attname)) = 0
                AND strpos(pg_get_constraintdef(oid), format(' OR (%I IS NULL)', attname)) = 0) AS is_required,
        EXISTS (
            SELECT FROM pg_index i WHERE indrelid = attrelid AND (indnkeyatts, indkey[0]) = (1, attnum)
                AND indpred IS NULL AND (to_jsonb(i)->>'indnullsnotdistinct')::bool) AS has_equal_nulls,
        EXISTS (
            SELECT FROM pg_index WHERE indrelid = attrelid AND (indisunique OR indisexclusion)
                AND (attnum = ANY (indkey[:indnkeyatts - 1]) OR indexprs IS NOT NULL AND EXISTS (
                    SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = indexrelid
                        AND refobjid = attrelid AND refobjsubid = attnum))) AS is_unique,
        EXISTS (
            SELECT FROM pg_constraint WHERE conrelid = attrelid AND contype = 'c' AND conkey = ARRAY[attnum]
                AND convalidated AND pg_get_constraintdef(oid) ~ '^CHECK \(+\w+\)?(::text)? = ANY \(+ARRAY\['
                AND pg_get_constraintdef(oid) !~ ' OR ') AS is_checked,
        EXISTS (
            SELECT FROM pg_partitioned_table WHERE partrelid = attrelid AND partstrat = 'l'
                AND partdefid = 0 AND attnum = partattrs[0]) AS picks_partition
    FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
    WHERE relkind IN ('r', 'p') AND c.oid >= 16384 AND attnum > 0 AND NOT attisdropped AND attgenerated = ''
        AND relpersistence <> 't'
),
facts AS (
    SELECT root, attname, bool_or(is_required) AS is_required, bool_or(is_unique) AS is_unique,
        bool_or(has_equal_nulls) AS has_equal_nulls, bool_and(is_checked) OR bool_or(picks_partition) AS is_listed
    FROM attributes GROUP BY root, attname
)
SELECT root::int8 AS table, a.attname AS name, quote_ident(a.attname) AS quoted,
    format_type(atttypid, atttypmod) AS type_name, typcategory AS category,
    CASE WHEN typtype = 'm' THEN 'anymultirange'
        WHEN typnamespace = 'pg_catalog'::regnamespace THEN typname ELSE '' END AS base_type,
    CASE WHEN typname IN ('varchar', 'bpchar') THEN nullif(greatest(atttypmod, modifier), -1) - 4 END
        AS length_max,
    (SELECT enumlabel FROM pg_enum WHERE enumtypid = base ORDER BY enumsortorder LIMIT 1) AS first_label,
    facts.is_required OR bases.is_required AS is_required, is_unique, has_equal_nulls, is_listed,
    ARRAY(
        SELECT json_build_object('name', s.oid::regclass, 'rises', seqincrement > 0, 'cycles', seqcycle,
            'end', CASE WHEN seqincrement > 0 THEN seqmax ELSE seqmin END,
            'last', CASE WHEN has_sequence_privilege(s.oid, 'select') THEN pg_sequence_last_value(s.oid) END)
        FROM pg_sequence JOIN pg_class s ON s.oid = seqrelid
        WHERE relpersistence <> 't' AND NOT (relpersistence = 'u' AND pg_is_in_recovery()) AND s.oid IN (
            SELECT objid FROM pg_depend WHERE classid = 'pg_class'::regclass
                AND refclassid = 'pg_class'::regclass AND refobjid = root AND refobjsubid = attnum
            UNION ALL
            SELECT refobjid FROM pg_attrdef d JOIN pg_depend ON classid = d.tableoid AND objid = d.oid
            WHERE adrelid = root AND adnum = attnum
            UNION ALL
            -- A domain over another has a copy of that one's default.
            SELECT refobjid FROM pg_depend
            WHERE classid = 'pg_type'::regclass AND objid = atttypid AND NOT atthasdef)) AS sequences
FROM facts
JOIN pg_attribute a ON attrelid = root AND a.attname = facts.attname
JOIN bases ON type = atttypid
JOIN pg_type ON pg_type.oid = base
ORDER BY root, attnum
