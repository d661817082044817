-- Runs on the branch. `app` cannot give `BYPASSRLS`, so a policy stands in for it, for the roles in
-- `silt.exempt_roles` that own a view, a rule or a `SECURITY DEFINER` function. A role's members
-- inherit its policies, but never that attribute, so the policy passes over those of them to
-- which row security applies.
DO $$
DECLARE
    it record;
BEGIN
    FOR it IN
        SELECT rolname, c.oid::regclass AS guarded FROM pg_roles r, pg_class c
        WHERE rolname = ANY (current_setting('silt.exempt_roles')::name[])
            AND r.oid IN (
                SELECT relowner FROM pg_class WHERE relhasrules
                UNION SELECT proowner FROM pg_proc WHERE prosecdef)
            AND relrowsecurity AND pg_has_role(relowner, 'usage')
            AND (relforcerowsecurity OR NOT pg_has_role(r.oid, relowner, 'usage'))
    LOOP
        EXECUTE format(
            'CREATE POLICY %I ON %s TO %3$I
            USING (current_user = ANY (%4$L::name[]) OR NOT pg_has_role(%3$L, ''usage'') OR NOT row_security_active(%2$L::regclass))',
            'silt_bypass_' || it.rolname, it.guarded, it.rolname, current_setting('silt.exempt_roles'));
    END LOOP;
END $$;
