-- From PostgreSQL 16 on, CREATEROLE manages only the roles on which it holds ADMIN OPTION. This
-- gives `app` that on the roles which it could manage in 15, without their privileges.
--
-- It holds them through `app_role_admin`. If it held them itself, a superuser's later
-- `GRANT pg_monitor TO app` would find that grant, keep its INHERIT FALSE, and have no effect.
SET search_path = pg_catalog;

DO $$
DECLARE
    next record;
BEGIN
    IF to_regrole('app_role_admin') IS NULL THEN CREATE ROLE app_role_admin; END IF;
    ALTER ROLE app_role_admin NOSUPERUSER NOLOGIN;
    GRANT app_role_admin TO app WITH INHERIT TRUE, SET FALSE;
    -- It opens connections from the host to any address.
    DELETE FROM pg_auth_members WHERE roleid = 'pg_create_subscription'::regrole;
    -- Grantors are recorded here, also of the memberships that were deleted by hand.
    DELETE FROM pg_shdepend
    WHERE classid = 'pg_auth_members'::regclass AND objid NOT IN (SELECT oid FROM pg_auth_members);
    FOR next IN
        SELECT rolname,
            oid >= 16384 AND oid IN (SELECT refobjid FROM pg_shdepend WHERE deptype = 'o') AS is_owner
        FROM pg_authid
        WHERE NOT rolsuper AND NOT pg_has_role(oid, 'app', 'member') AND rolname NOT IN (
            'app_role_admin', 'pg_database_owner', 'pg_create_subscription',
            'pg_use_reserved_connections')
    LOOP
        EXECUTE format(
            'GRANT %I TO app_role_admin WITH ADMIN TRUE, INHERIT FALSE, SET FALSE', next.rolname);
        -- The source's `app` may have had it for ADMIN OPTION alone.
        IF next.is_owner THEN
            EXECUTE format('GRANT %I TO app WITH INHERIT TRUE, SET TRUE', next.rolname);
        END IF;
    END LOOP;
END $$;
