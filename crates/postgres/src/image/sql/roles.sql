-- Gives a cluster the role `app` of Silt's URLs, and keeps it from becoming a superuser.
SET search_path = pg_catalog;

DO $$
BEGIN
    IF to_regrole('app') IS NULL THEN CREATE ROLE app; END IF;
    IF current_setting('server_version_num')::int < 160000 THEN RETURN; END IF;
    IF to_regrole('silt_role_admin') IS NULL THEN CREATE ROLE silt_role_admin; END IF;
    ALTER ROLE silt_role_admin NOSUPERUSER NOLOGIN;
END $$;

ALTER ROLE app NOREPLICATION LOGIN CREATEDB CREATEROLE CONNECTION LIMIT -1 VALID UNTIL 'infinity';

-- In PostgreSQL 15, CREATEROLE may grant any role that is not a superuser, even these four:
-- `pg_read_server_files`, `pg_write_server_files`, `pg_execute_server_program`, and
-- `pg_write_all_data`, which can change `pg_authid` through the view `pg_group`.
UPDATE pg_authid SET rolsuper = true WHERE oid IN (4569, 4570, 4571, 6182);

-- For the same reason, no ordinary role may be a way to a superuser. An import demotes the later ones.
DELETE FROM pg_auth_members
WHERE roleid IN (SELECT oid FROM pg_authid WHERE rolsuper AND oid < 12000)
  AND member IN (SELECT oid FROM pg_authid WHERE NOT rolsuper);

-- From 16 on, CREATEROLE manages only the roles on which it has the ADMIN option. So that `app` can
-- do what it can in 15, it inherits that option, and with it no privilege. Had it such a grant itself,
-- a later `GRANT pg_monitor TO app` would keep that grant's options, and so do nothing. Of the newer
-- built-in roles, `pg_maintain` could lock every login out, and `pg_create_subscription` is of no use.
DO $$
DECLARE
    managed name;
BEGIN
    IF current_setting('server_version_num')::int < 160000 THEN RETURN; END IF;
    DELETE FROM pg_shdepend
    WHERE classid = 'pg_auth_members'::regclass AND objid NOT IN (SELECT oid FROM pg_auth_members);
    EXECUTE 'GRANT silt_role_admin TO app WITH INHERIT true, SET false';
    FOR managed IN
        SELECT rolname FROM pg_authid
        WHERE oid < 12000 AND NOT rolsuper AND NOT pg_has_role(oid, 'silt_role_admin', 'member')
            AND rolname NOT IN ('pg_database_owner', 'pg_maintain', 'pg_create_subscription')
    LOOP
        EXECUTE format('GRANT %I TO silt_role_admin WITH ADMIN true, INHERIT false, SET false', managed);
    END LOOP;
    ALTER ROLE app SET createrole_self_grant = 'set, inherit';
END $$;
