-- What the source has beyond one database's schema and rows.
SELECT format('database %I', datname) AS what, 'one database is copied' AS why
FROM pg_database WHERE NOT datistemplate AND datname <> current_database()
UNION ALL
SELECT format('%s of role %I', powers, rolname), 'no role gets more power than app has'
FROM pg_roles, concat_ws(', ', CASE WHEN rolsuper THEN 'SUPERUSER' END,
    CASE WHEN rolreplication THEN 'REPLICATION' END, CASE WHEN rolbypassrls THEN 'BYPASSRLS' END) powers
WHERE powers <> '' AND rolname <> 'admin'
UNION ALL
SELECT format('prepared transaction %L', gid), 'it has not committed'
FROM pg_prepared_xacts WHERE database = current_database()
UNION ALL
SELECT format('any rows that were added to %s', unnest(extconfig)::regclass),
    format('the table belongs to extension %I', extname)
FROM pg_extension
UNION ALL
SELECT format('the contents of %s', oid::regclass), 'it is unlogged, and the source is a standby'
FROM pg_class WHERE relkind IN ('r', 'S') AND relpersistence = 'u' AND pg_is_in_recovery()
UNION ALL
SELECT format('index %s', indexrelid::regclass), 'it is invalid, or still being built'
FROM pg_index JOIN pg_class c ON c.oid = indexrelid WHERE NOT indisvalid AND relkind = 'i'
UNION ALL
SELECT format('the pending detach of %s', inhrelid::regclass), 'the copy has it detached'
FROM pg_inherits WHERE inhdetachpending
UNION ALL
SELECT 'role admin', 'what it owns passes to app' FROM pg_roles WHERE rolname = 'admin'
UNION ALL
SELECT format('the exemption of %I''s views and functions from policy %I on %s', rolname, polname, polrelid::regclass),
    'only BYPASSRLS lifts a restrictive policy'
FROM pg_policy JOIN pg_class c ON c.oid = polrelid, pg_roles r
WHERE NOT polpermissive AND relrowsecurity AND (rolsuper OR rolbypassrls)
    AND (relforcerowsecurity OR relowner <> r.oid AND (NOT rolsuper OR relowner = to_regrole('app')
        OR relowner IN (SELECT oid FROM pg_roles WHERE rolsuper)))
    AND r.oid IN (
        SELECT relowner FROM pg_class WHERE relhasrules AND oid >= 16384
        UNION SELECT proowner FROM pg_proc WHERE prosecdef)
UNION ALL
SELECT DISTINCT format('the exemption of view %s from forced row security', v.oid::regclass),
    format('it does not hold for members of %I, such as an app that the source lacks', rolname)
FROM pg_class v JOIN pg_roles r ON r.oid = v.relowner JOIN pg_rewrite w ON ev_class = v.oid
JOIN pg_depend ON (classid, objid) = (w.tableoid, w.oid) JOIN pg_class c ON (c.tableoid, c.oid) = (refclassid, refobjid)
WHERE v.relkind = 'v' AND (rolsuper OR rolbypassrls) AND c.relrowsecurity AND c.relforcerowsecurity
UNION ALL
SELECT DISTINCT format('the exemption of %I''s functions from running policies', rolname),
    'a policy that raises an error, or `row_security = off`, fails them'
FROM pg_class, pg_roles r
WHERE relrowsecurity AND (rolsuper OR rolbypassrls) AND r.oid IN (SELECT proowner FROM pg_proc WHERE prosecdef)
    AND (relforcerowsecurity OR NOT pg_has_role(r.oid, relowner, 'usage') OR relowner = nullif(to_regrole('app'), r.oid))
UNION ALL
SELECT 'the connection limit of the database', 'it is zero'
FROM pg_database WHERE datname = current_database() AND datconnlimit = 0
UNION ALL
SELECT format('replication origin %I', roname), 'only an import of files keeps it'
FROM pg_replication_origin WHERE roname !~ '^pg_'
UNION ALL
SELECT format('the limits of role %s', member::regrole), format('it is a member of %I, which joins every owner', rolname)
FROM (SELECT DISTINCT roleid, member FROM pg_auth_members) m JOIN pg_roles r ON r.oid = roleid
WHERE rolsuper AND rolname !~ '^(pg_|app$|admin$)' AND member IN (SELECT oid FROM pg_roles WHERE NOT rolsuper)
UNION ALL
SELECT DISTINCT format('the exemption of view %s from row security', v.oid::regclass),
    format('it does not hold for members of %I', rolname)
FROM pg_class v JOIN pg_roles r ON r.oid = v.relowner JOIN pg_rewrite w ON ev_class = v.oid
JOIN pg_depend ON (classid, objid) = (w.tableoid, w.oid) JOIN pg_class c ON (c.tableoid, c.oid) = (refclassid, refobjid)
WHERE v.relkind = 'v' AND rolbypassrls AND NOT rolsuper AND c.relrowsecurity AND NOT c.relforcerowsecurity
    AND NOT pg_has_role(r.oid, c.relowner, 'usage') AND r.oid IN (SELECT roleid FROM pg_auth_members)
