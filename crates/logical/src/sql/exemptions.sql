-- Runs on the branch. `app` cannot give `BYPASSRLS`, so a policy stands in for it, for the roles in
-- `silt.exempt_roles` that own a view, a rule or a `SECURITY DEFINER` function. A role's members
-- inherit its policies, but never that attribute, so the policy passes over those of them to
-- which row security applies. In a view `current_user` is the reader, so the policy of a table that
-- the role's view or rule reads must also pass other readers.
-- Postgres tries the policy with the last name first, and stops at one that passes.
DO $$
DECLARE
    it record;
BEGIN
    FOR it IN
        SELECT rolname, c.oid::regclass AS guarded, EXISTS (
            SELECT FROM pg_class v JOIN pg_rewrite w ON ev_class = v.oid
            JOIN pg_depend ON (classid, objid, refclassid, refobjid) = (w.tableoid, w.oid, c.tableoid, c.oid)
            WHERE v.relowner = r.oid AND v.relkind <> 'm') AS is_in_view
        FROM pg_roles r, pg_class c
        WHERE rolname = ANY (current_setting('silt.exempt_roles')::name[])
            AND r.oid IN (
                SELECT relowner FROM pg_class WHERE relhasrules
                UNION SELECT proowner FROM pg_proc WHERE prosecdef)
            AND relrowsecurity AND pg_has_role(relowner, 'usage')
            AND (relforcerowsecurity OR NOT pg_has_role(r.oid, relowner, 'usage'))
    LOOP
        EXECUTE format(
            concat('CREATE POLICY %I ON %s TO %3$I USING (current_user = ANY (%4$L::name[])', CASE WHEN it.is_in_view
                THEN ' OR NOT pg_has_role(%3$L, ''usage'') OR NOT row_security_active(%2$L::regclass)' END, ')'),
            'zz_silt_bypass_' || it.rolname, it.guarded, it.rolname, current_setting('silt.exempt_roles'));
    END LOOP;
END $$;
