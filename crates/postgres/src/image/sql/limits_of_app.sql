-- Why `app` must join no other role, if there is a reason in this database. Only an import
-- counts its attribute and members: it has `silt_definer` for what `app` then cannot reach.
SELECT 'it has NOINHERIT' FROM pg_authid, run WHERE is_import AND rolname = 'app' AND NOT rolinherit
UNION ALL
SELECT 'row security applies to ' || CASE rolname WHEN 'app' THEN 'it' ELSE format('its member %I', rolname) END
FROM pg_class c, pg_authid r, run
WHERE relrowsecurity AND NOT (rolsuper OR rolbypassrls) AND pg_has_role(r.oid, to_regrole('app'), 'usage')
    AND (is_import OR rolname = 'app')
    AND (has_any_column_privilege(r.oid, c.oid, 'select, insert, update')
        OR has_table_privilege(r.oid, c.oid, 'delete'))
    AND (NOT pg_has_role(r.oid, relowner, 'usage') OR relforcerowsecurity AND EXISTS (
        SELECT FROM pg_policy, unnest(polroles) AS other JOIN pg_authid o ON o.oid = other
        WHERE polrelid = c.oid AND NOT o.rolsuper AND NOT pg_has_role(r.oid, other, 'usage')))
LIMIT 1
