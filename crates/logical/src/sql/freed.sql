-- What row security limits in the source, but would not in a copy, where `app` and the former
-- superusers are members of every owner.
WITH limits AS (
    SELECT r.oid AS role, rolname, c.oid AS guarded FROM pg_roles r, pg_class c
    WHERE relrowsecurity AND NOT (rolsuper OR rolbypassrls OR relforcerowsecurity)
        AND NOT pg_has_role(r.oid, relowner, 'usage')
)
SELECT format('the row security of %s for role %I', guarded::regclass, limits.rolname) AS what,
    format('it is a member of the superuser %I, which joins the table''s owner', former.rolname) AS why,
    true AS essential
FROM limits, pg_roles former
WHERE former.rolsuper AND former.rolname NOT IN ('app', 'admin') AND limits.rolname NOT IN ('app', 'admin')
    AND pg_has_role(role, former.oid, 'usage')
UNION
SELECT format('the row security of %s in %s', guarded::regclass, v.oid::regclass),
    'that passes from admin to app, which joins the table''s owner', true
FROM limits JOIN pg_class v ON v.relowner = role JOIN pg_rewrite w ON ev_class = v.oid
JOIN pg_depend ON (classid, objid, refclassid, refobjid) = (w.tableoid, w.oid, v.tableoid, guarded)
WHERE rolname = 'admin' AND NOT EXISTS (
    SELECT FROM pg_options_to_table(v.reloptions)
    WHERE CASE option_name WHEN 'security_invoker' THEN option_value::bool END)
UNION
-- No catalog says what such a function reads.
SELECT format('the row security of %s in %s', guarded::regclass, p.oid::regprocedure),
    'that passes from admin to app, which joins the table''s owner', true
FROM limits JOIN pg_proc p ON proowner = role AND prosecdef
WHERE rolname = 'admin' AND (has_any_column_privilege(role, guarded, 'select, insert, update')
    OR has_table_privilege(role, guarded, 'delete'))
UNION
-- The policy of `exemptions.sql` cannot tell whose view is read.
SELECT format('the row security of %s in %s', c.oid::regclass, v.oid::regclass),
    format('its owner would inherit the exemption of %I', exempt.rolname), true
FROM pg_class v JOIN pg_roles owner ON owner.oid = v.relowner JOIN pg_rewrite w ON ev_class = v.oid
JOIN pg_depend ON (classid, objid) = (w.tableoid, w.oid)
JOIN pg_class c ON (c.tableoid, c.oid) = (refclassid, refobjid), pg_roles exempt
WHERE c.relrowsecurity AND NOT (owner.rolsuper OR owner.rolbypassrls)
    AND (c.relforcerowsecurity OR NOT pg_has_role(owner.oid, c.relowner, 'usage'))
    AND (exempt.rolsuper OR exempt.rolbypassrls) AND exempt.rolname NOT IN ('app', 'admin')
    AND (pg_has_role(owner.oid, exempt.oid, 'usage')
        OR owner.rolname IN ('app', 'admin') AND c.relforcerowsecurity AND :app_joins_all)
    AND v.relkind <> 'm' AND NOT EXISTS (
        SELECT FROM pg_options_to_table(v.reloptions)
        WHERE ev_type = '1' AND CASE option_name WHEN 'security_invoker' THEN option_value::bool END)
    AND (pg_has_role(owner.oid, exempt.oid, 'usage') AND exempt.oid IN (
        SELECT relowner FROM pg_class WHERE relhasrules AND oid >= 16384
        UNION SELECT proowner FROM pg_proc WHERE prosecdef)
    OR EXISTS (
        SELECT FROM pg_class its JOIN pg_rewrite rule ON rule.ev_class = its.oid
        JOIN pg_depend d ON (d.classid, d.objid, d.refclassid, d.refobjid) = (rule.tableoid, rule.oid, c.tableoid, c.oid)
        WHERE its.relowner = exempt.oid AND its.relkind <> 'm'))
UNION
-- The reverse: `app` gets no such policy, so these views would lack rows for every reader.
SELECT format('the rows of %s in %s', c.oid::regclass, v.oid::regclass),
    'forced row security would apply to its owner, app', true
FROM pg_class v JOIN pg_roles r ON r.oid = v.relowner JOIN pg_rewrite w ON ev_class = v.oid
JOIN pg_depend ON (classid, objid) = (w.tableoid, w.oid) JOIN pg_class c ON (c.tableoid, c.oid) = (refclassid, refobjid)
WHERE v.relkind = 'v' AND rolname IN ('app', 'admin') AND (rolsuper OR rolbypassrls)
    AND c.relrowsecurity AND c.relforcerowsecurity AND NOT EXISTS (
        SELECT FROM pg_options_to_table(v.reloptions)
        WHERE CASE option_name WHEN 'security_invoker' THEN option_value::bool END)
ORDER BY what
