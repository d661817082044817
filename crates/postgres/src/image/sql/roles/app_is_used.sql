-- Has a row if the source has a role `app` on whose rights an answer in this database may depend.
SELECT rolname FROM pg_roles app
WHERE rolname = 'app' AND (rolsuper
    OR EXISTS (SELECT FROM pg_auth_members WHERE roleid = app.oid)
    -- The built-in roles and the bootstrap superuser have no rows in `pg_shdepend`.
    OR EXISTS (SELECT FROM pg_roles r WHERE r.oid < 12000 AND pg_has_role(app.oid, r.oid, 'member'))
    OR EXISTS (
        SELECT FROM pg_shdepend JOIN pg_database d ON d.oid = dbid OR (d.tableoid, d.oid) = (classid, objid)
        WHERE datname = current_database() AND refclassid = 'pg_authid'::regclass
            AND classid <> 'pg_db_role_setting'::regclass AND pg_has_role(app.oid, refobjid, 'member'))
    OR EXISTS (
        SELECT FROM pg_class c
        WHERE relrowsecurity AND (has_any_column_privilege(app.oid, c.oid, 'select, insert, update')
            OR has_table_privilege(app.oid, c.oid, 'delete'))))
