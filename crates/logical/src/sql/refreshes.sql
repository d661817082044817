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
SELECT c.oid::int8, format('%I.%I', nspname, c.relname) AS name, pg_get_userbyid(c.relowner) AS owner,
    c.relowner IN (SELECT oid FROM pg_roles WHERE rolname IN ('app', 'admin') AND (rolsuper OR rolbypassrls))
        AND EXISTS (SELECT FROM pg_class WHERE relrowsecurity AND relforcerowsecurity) AS loses_exemption,
    c.relowner IN (
        SELECT r.oid FROM pg_roles r, pg_roles app
        WHERE app.rolname = 'app' AND r.oid <> app.oid AND NOT (r.rolsuper OR r.rolbypassrls)
            AND pg_has_role(r.oid, app.oid, 'usage')) AS is_of_member_of_app,
    min(other.oid::regclass::text) FILTER (WHERE NOT other.relispopulated) AS unfilled
FROM reached
JOIN pg_class c ON c.oid = view
JOIN pg_namespace n ON n.oid = c.relnamespace
JOIN pg_class other ON other.oid = read AND other.relkind = 'm'
GROUP BY 1, 2, 3, 4, 5 ORDER BY 1
