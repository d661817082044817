-- The materialized views that have rows, each with one that it reads and that has none.
WITH RECURSIVE edges (reader, read) AS (
    SELECT DISTINCT coalesce(ev_class, objid), refobjid
    FROM pg_depend LEFT JOIN pg_rewrite r ON (r.tableoid, r.oid) = (classid, objid)
    WHERE (ev_type = '1' OR classid = 'pg_proc'::regclass) AND objid >= 16384 AND deptype = 'n'
        AND refclassid IN ('pg_class'::regclass, 'pg_proc'::regclass)
),
reached (view, read) AS (
    SELECT oid, oid FROM pg_class WHERE relkind = 'm' AND relispopulated
    UNION SELECT view, edges.read FROM reached JOIN edges ON reader = reached.read
)
SELECT c.oid::int8, format('%I.%I', nspname, c.relname) AS name,
    min(other.oid::regclass::text) FILTER (WHERE NOT other.relispopulated) AS unfilled
FROM reached
JOIN pg_class c ON c.oid = view
JOIN pg_namespace n ON n.oid = c.relnamespace
JOIN pg_class other ON other.oid = read AND other.relkind = 'm'
GROUP BY 1, 2 ORDER BY 1
