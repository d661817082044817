-- A superuser runs this, `demote.sql` and `end_demotion.sql` in one transaction, outside the copy's
-- database. The settings hold only numbers and booleans, and none of them can give a superuser's rights.
--
-- `app` leaves the roles that it has joined for the load, unless it is free to stay.
DO $$
DECLARE
    has_options boolean := current_setting('server_version_num')::int >= 160000;
    app oid := to_regrole('app');
    ordinary oid[] := ARRAY(SELECT oid FROM pg_authid WHERE oid >= 12000 AND NOT rolsuper AND rolname <> 'silt_role_admin');
    -- It keeps only those of the built-in roles that it could grant itself.
    held oid[] := ARRAY(SELECT roleid FROM pg_auth_members WHERE member = app AND roleid < 12000);
    loader oid := current_setting('silt.loader');
    it record;
BEGIN
    IF loader <> ALL (ordinary) THEN RAISE 'the role of the load is gone'; END IF;
    -- Nobody joins a role with such a name.
    PERFORM set_config('silt.name_of_loader', pg_get_userbyid(loader), true);
    UPDATE pg_authid SET rolname = 'pg_loader' WHERE oid = loader;
    DELETE FROM pg_auth_members WHERE roleid = loader;
    UPDATE pg_authid SET rolbypassrls = true WHERE oid = ANY (current_setting('silt.exempt')::oid[]) AND oid = ANY (ordinary);
    IF NOT current_setting('silt.is_app_free')::boolean THEN
        UPDATE pg_authid SET rolinherit = current_setting('silt.app_inherits')::boolean WHERE oid = app;
        DELETE FROM pg_auth_members WHERE member = app AND roleid = ANY (ordinary || held);
        FOR it IN
            SELECT * FROM json_to_recordset(current_setting('silt.memberships_of_app')::json)
                AS row (role oid, member oid, admin boolean, inherit boolean, set boolean)
            WHERE member = ANY (ordinary) AND (role = ANY (ordinary) OR role = ANY (held)) AND (has_options OR set)
        LOOP
            EXECUTE format('GRANT %s TO %s ', it.role::regrole, it.member::regrole) || CASE
                WHEN has_options THEN format('WITH ADMIN %s, INHERIT %s, SET %s', it.admin::text, it.inherit::text, it.set::text)
                WHEN it.admin THEN 'WITH ADMIN OPTION' ELSE '' END;
        END LOOP;
    END IF;
    IF NOT has_options THEN RETURN; END IF;
    -- From 16 on, a grantor must have the ADMIN option.
    UPDATE pg_auth_members SET grantor = 10
    WHERE grantor = app AND roleid NOT IN (SELECT roleid FROM pg_auth_members WHERE member = app AND admin_option);
    DELETE FROM pg_shdepend
    WHERE classid = 'pg_auth_members'::regclass AND (objid, refobjid) NOT IN (SELECT oid, grantor FROM pg_auth_members);
END $$;
