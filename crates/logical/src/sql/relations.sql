-- The tables, sequences and materialized views, the largest first.
-- Names are those of the snapshot, as in pg_dump. A cast to regclass would give the present ones.
WITH lookups (relation, column_number) AS (
    SELECT coalesce(adrelid, conrelid, objid), coalesce(adnum, objsubid)
    FROM pg_depend JOIN pg_proc p ON (p.tableoid, p.oid) = (refclassid, refobjid)
    JOIN pg_language l ON l.oid = prolang
    LEFT JOIN (pg_attrdef d JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum))
        ON (d.tableoid, d.oid) = (classid, objid)
    LEFT JOIN pg_constraint k ON (k.tableoid, k.oid) = (classid, objid)
    -- In Postgres 14, a generated column itself depends on its functions.
    WHERE lanpltrusted AND (attgenerated <> '' OR contype = 'c' OR objsubid > 0)
)
SELECT c.oid::int8, c.reltype::int8 AS row_type, format('%I.%I', n.nspname, c.relname) AS name,
    c.relkind AS kind, root.oid::int8 AS root,
    (SELECT format('%I.%I', nspname, relname) FROM pg_class r JOIN pg_namespace s ON s.oid = relnamespace
        WHERE r.oid = root.oid) AS root_name,
    ARRAY[n.nspname, c.relname] AS path,
    has_schema_privilege(n.oid, 'usage') AND has_table_privilege(c.oid, 'select') AS is_readable,
    row_security_active(c.oid) AS is_thinned,
    c.oid IN (SELECT relation FROM pg_locks WHERE pid = pg_backend_pid() AND relation > 0) AS is_locked,
    EXISTS (
        SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = c.oid AND deptype = 'e') AS is_member,
    root.oid IN (
        SELECT coalesce(pg_partition_root(partrelid), 0) FROM pg_partitioned_table JOIN pg_opclass o ON o.oid = ANY (partclass)
        WHERE partstrat = 'h' AND opcintype = ANY ('{anyenum, anyarray, anyrange, record}'::regtype[])) AS is_routed_by_oid,
    c.oid IN (SELECT relation FROM lookups) AS may_look_up,
    ARRAY(
        SELECT format('"%s"', replace(attname, '"', '""')) FROM pg_attribute
        WHERE attrelid = c.oid AND attgenerated = 's' AND (attrelid, attnum) IN (TABLE lookups)) AS computed
FROM pg_class c
JOIN pg_namespace n ON n.oid = c.relnamespace
JOIN LATERAL (
    WITH RECURSIVE line(oid, is_partition, height) AS (
        SELECT c.oid, c.relispartition, 0
        UNION ALL
        SELECT parent.oid, parent.relispartition, height + 1
        FROM line JOIN pg_inherits ON inhrelid = line.oid JOIN pg_class parent ON parent.oid = inhparent
        WHERE line.is_partition AND NOT inhdetachpending
    )
    SELECT oid FROM line ORDER BY height DESC LIMIT 1
) root ON true
WHERE c.relkind IN ('r', 'p', 'S', 'm') AND n.nspname !~ '^pg_' AND n.nspname <> 'information_schema'
    -- A standby cannot read an unlogged table.
    AND NOT (c.relpersistence = 'u' AND pg_is_in_recovery())
ORDER BY c.relpages DESC, c.oid
