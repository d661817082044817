-- From 16 on, `REVOKE` takes only the memberships that the revoker has granted, and every
-- superuser's count as the first's. So they pass to the role as which `app` manages the source's.
DO $$
DECLARE
    it record;
BEGIN
    IF current_setting('server_version_num')::int < 160000 THEN RETURN; END IF;
    FOR it IN
        SELECT * FROM pg_auth_members
        WHERE grantor = 10 AND member >= 16384 AND member <> 'silt_role_admin'::regrole AND roleid IN (
            SELECT roleid FROM pg_auth_members WHERE member = 'silt_role_admin'::regrole AND admin_option)
    LOOP
        EXECUTE format('GRANT %s TO %s WITH ADMIN %s, INHERIT %s, SET %s GRANTED BY silt_role_admin',
            it.roleid::regrole, it.member::regrole, it.admin_option::text, it.inherit_option::text, it.set_option::text);
        EXECUTE format('REVOKE %s FROM %s GRANTED BY %s', it.roleid::regrole, it.member::regrole, 10::regrole);
    END LOOP;
END $$;
