-- Removes from one database, and from the shared catalogs, what would give an ordinary role more
-- than it has in a new tenant, and the credentials of other servers. It lists each change in the
-- temporary table `removed`. It is safe to run again, and on a database that a tenant has used.
SET search_path = pg_catalog;

SET standard_conforming_strings = on;

SET lock_timeout = '10s';

-- First, or the statements below would run the tenant's code as a superuser.
UPDATE pg_event_trigger SET evtenabled = 'D' WHERE evtenabled <> 'D';

CREATE TEMPORARY TABLE removed (what text);

UPDATE pg_language SET lanpltrusted = false
WHERE lanpltrusted AND (lanname IN ('c', 'internal') OR lanname ~ '^pl.*u$');

-- Functions whose code SQL's privileges do not confine, and which no extension vouches for.
CREATE TEMPORARY VIEW unconfined AS
SELECT oid FROM pg_proc AS own
WHERE oid >= 16384 AND prokind <> 'a'
    AND prolang IN (SELECT oid FROM pg_language WHERE NOT lanpltrusted)
    AND NOT EXISTS (
        SELECT FROM pg_depend
        WHERE (classid, objid) = (own.tableoid, own.oid) AND deptype IN ('e', 'i'))
    -- Another name for a built-in function that anyone may call, as a type's input function is.
    AND NOT (prolang = 12 AND EXISTS (
        SELECT FROM pg_proc
        WHERE oid < 16384 AND prosrc = own.prosrc AND NOT EXISTS (
            SELECT FROM pg_init_privs WHERE (classoid, objoid) = (pg_proc.tableoid, pg_proc.oid))));

-- Each row is a statement, in the order in which they must run.
CREATE TEMPORARY VIEW statements (step, statement) AS
WITH superusers AS (SELECT oid FROM pg_authid WHERE rolsuper),
members AS (SELECT classid, objid FROM pg_depend WHERE deptype = 'e'),
grants (catalog, id, object, columns, acl) AS (
    SELECT tableoid, oid, 'ROUTINE ' || oid::regprocedure, '',
        coalesce(proacl, acldefault('f', proowner))
    FROM pg_proc
    WHERE oid IN (TABLE unconfined)
        OR prolang IN (SELECT oid FROM pg_language WHERE NOT lanpltrusted)
            AND (tableoid, oid) IN (SELECT classoid, objoid FROM pg_init_privs)
    UNION ALL SELECT tableoid, oid, 'TABLE ' || oid::regclass, '', relacl
    FROM pg_class WHERE oid < 16384 AND relnamespace = 'pg_catalog'::regnamespace
    UNION ALL SELECT 'pg_class'::regclass, attrelid, 'TABLE ' || attrelid::regclass,
        format(' (%I)', attname), attacl
    FROM pg_attribute JOIN pg_class ON pg_class.oid = attrelid
    WHERE attrelid < 16384 AND relnamespace = 'pg_catalog'::regnamespace
    UNION ALL SELECT tableoid, oid, 'SCHEMA pg_catalog', '', nspacl
    FROM pg_namespace WHERE nspname = 'pg_catalog'
    UNION ALL SELECT tableoid, oid, format('PARAMETER %I', parname), '', paracl FROM pg_parameter_acl
)
-- A tenant may have used one of the ways below already. This comes first, to hold `app` to the rest.
SELECT 0, 'ALTER ROLE app NOSUPERUSER' FROM pg_authid WHERE rolname = 'app' AND rolsuper
UNION ALL SELECT 0, format('REVOKE %s FROM %s', roleid::regrole, member::regrole)
FROM pg_auth_members
WHERE roleid IN (TABLE superusers) AND (member NOT IN (TABLE superusers) OR member = to_regrole('app'))
-- An event trigger runs as whoever fires it, and a trusted extension's script runs as a superuser.
UNION ALL SELECT 1, format('DROP EVENT TRIGGER %I', evtname)
FROM pg_event_trigger WHERE (tableoid, oid) NOT IN (TABLE members)
-- A function's owner can grant it or replace it. A cast between built-in types runs in any session.
UNION ALL SELECT 2, format('ALTER ROUTINE %s OWNER TO admin', oid::regprocedure)
FROM pg_proc
WHERE proowner NOT IN (TABLE superusers) AND (
    oid < 16384 OR oid IN (TABLE unconfined)
    OR (tableoid, oid) IN (TABLE members) AND prokind <> 'a'
        AND prolang IN (SELECT oid FROM pg_language WHERE NOT lanpltrusted)
    OR oid IN (SELECT castfunc FROM pg_cast WHERE castsource < 16384 AND casttarget < 16384))
UNION ALL SELECT 3, format('ALTER ROUTINE %s SECURITY INVOKER', oid::regprocedure)
FROM pg_proc
WHERE prosecdef AND proowner IN (TABLE superusers) AND (tableoid, oid) NOT IN (TABLE members)
-- CREATEROLE lets `app` take any ordinary role, so a grant to one is a grant to all.
UNION ALL SELECT 4, format('REVOKE %s%s ON %s FROM %s CASCADE', privilege_type, columns, object,
    CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END)
FROM grants, aclexplode(acl) AS given
WHERE grantee NOT IN (TABLE superusers) AND NOT EXISTS (
    SELECT FROM pg_init_privs, aclexplode(initprivs) AS initial
    WHERE (classoid, objoid) = (catalog, id) AND (objsubid = 0) = (columns = '')
        AND (objsubid = 0 OR columns = format(' (%I)', (
            SELECT attname FROM pg_attribute WHERE (attrelid, attnum) = (id, objsubid))))
        AND (initial.grantee, initial.privilege_type) = (given.grantee, given.privilege_type))
-- These would grant the restricted functions of any extension that is installed later.
UNION ALL SELECT 5, format('ALTER DEFAULT PRIVILEGES FOR ROLE %s%s REVOKE ALL ON FUNCTIONS FROM %s',
    defaclrole::regrole, ' IN SCHEMA ' || nullif(defaclnamespace, 0)::regnamespace, grantee::regrole)
FROM pg_default_acl, aclexplode(defaclacl)
WHERE defaclobjtype = 'f' AND defaclrole IN (TABLE superusers)
    AND grantee <> 0 AND grantee NOT IN (TABLE superusers)
UNION ALL SELECT 6, format('ALTER ROLE %I NOREPLICATION', rolname)
FROM pg_authid WHERE rolreplication AND NOT rolsuper;

DO $$
DECLARE
    next record;
BEGIN
    -- A step sees what the steps before it have done.
    FOR wanted IN 0..6 LOOP
        FOR next IN SELECT DISTINCT statement FROM statements WHERE step = wanted LOOP
            EXECUTE next.statement;
            INSERT INTO removed VALUES (next.statement);
        END LOOP;
    END LOOP;
END $$;

-- Settings that load code, and the search path of a superuser.
WITH kept AS (
    SELECT setdatabase, setrole, setconfig AS old, ARRAY(
        SELECT setting FROM unnest(setconfig) AS setting
        WHERE setting !~* '^(\w+_preload_libraries|dynamic_library_path|extension_control_path|lo_compat_privileges|allow_system_table_mods)='
            AND NOT (setting ~* '^search_path=' AND setting <> 'search_path=pg_catalog, pg_temp'
                AND setrole IN (SELECT oid FROM pg_authid WHERE rolsuper))
    ) AS new
    FROM pg_db_role_setting
), changed AS (
    UPDATE pg_db_role_setting AS row SET setconfig = nullif(new, '{}') FROM kept
    WHERE (row.setdatabase, row.setrole) = (kept.setdatabase, kept.setrole) AND old <> new
    RETURNING old, new
)
INSERT INTO removed
SELECT 'the setting ' || setting FROM changed, unnest(old) AS setting WHERE setting <> ALL (new);

DELETE FROM pg_db_role_setting WHERE setconfig IS NULL;

-- pg_cron's scheduler is the first superuser, and uses the operators that its search path finds.
DO $$
BEGIN
    IF EXISTS (SELECT FROM pg_extension WHERE extname = 'pg_cron') THEN
        EXECUTE format('ALTER ROLE %s IN DATABASE %I SET search_path = pg_catalog, pg_temp',
            10::oid::regrole, current_database());
    END IF;
END $$;

-- The gateway checks passwords, so nothing needs these, and `pg_read_all_data` reads them.
WITH changed AS (
    UPDATE pg_authid SET rolpassword = NULL WHERE rolpassword IS NOT NULL RETURNING rolname)
INSERT INTO removed SELECT format('the password of role %I', rolname) FROM changed;

-- With its slot's name, DROP SUBSCRIPTION on a copy would drop the original's slot.
WITH changed AS (
    UPDATE pg_subscription SET subenabled = false, subconninfo = '', subslotname = NULL
    WHERE subenabled OR subconninfo <> '' OR subslotname IS NOT NULL RETURNING subname)
INSERT INTO removed SELECT format('the connection and slot of subscription %I', subname) FROM changed;

-- This also matches `password_required`, which lets an ordinary role connect without a password.
CREATE FUNCTION pg_temp.without_secrets(options text[]) RETURNS text[] RETURN nullif(ARRAY(
    SELECT option FROM unnest(options) AS option
    WHERE option !~* '^[^=]*(pass|pwd|secret|token|credential|sslcert|slot|.key)[^=]*='
        AND option !~* '=.*((password|pwd)\s*=|://[^/]*:[^/]*@)'), '{}');

WITH mappings AS (
    UPDATE pg_user_mapping SET umoptions = pg_temp.without_secrets(umoptions)
    WHERE umoptions IS DISTINCT FROM pg_temp.without_secrets(umoptions) RETURNING umserver
), servers AS (
    UPDATE pg_foreign_server SET srvoptions = pg_temp.without_secrets(srvoptions)
    WHERE srvoptions IS DISTINCT FROM pg_temp.without_secrets(srvoptions) RETURNING oid
), wrappers AS (
    UPDATE pg_foreign_data_wrapper SET fdwoptions = pg_temp.without_secrets(fdwoptions)
    WHERE fdwoptions IS DISTINCT FROM pg_temp.without_secrets(fdwoptions) RETURNING fdwname
)
INSERT INTO removed
SELECT format('the credentials of foreign server %I', srvname) FROM pg_foreign_server
WHERE oid IN (TABLE mappings UNION TABLE servers)
UNION ALL SELECT format('the credentials of foreign data wrapper %I', fdwname) FROM wrappers;

-- A table of file_fdw reads a file or runs a program for whoever selects from it.
WITH changed AS (
    UPDATE pg_foreign_table SET ftoptions = '{filename=/dev/null}'
    WHERE ftoptions <> '{filename=/dev/null}' AND ftserver IN (
        SELECT server.oid FROM pg_foreign_server AS server
        JOIN pg_foreign_data_wrapper AS wrapper ON wrapper.oid = srvfdw
        JOIN pg_proc ON pg_proc.oid = fdwhandler WHERE prosrc = 'file_fdw_handler')
    RETURNING ftrelid)
INSERT INTO removed SELECT 'the file or program of foreign table ' || ftrelid::regclass FROM changed;

-- ANALYZE keeps samples of the values removed above, and dead rows keep the values themselves.
DELETE FROM pg_statistic WHERE starelid = ANY ('{pg_authid, pg_subscription, pg_user_mapping,
    pg_foreign_server, pg_foreign_data_wrapper, pg_foreign_table}'::regclass[]);

VACUUM (FULL, SKIP_LOCKED) pg_authid, pg_subscription, pg_user_mapping, pg_foreign_server,
    pg_foreign_data_wrapper, pg_foreign_table, pg_statistic;
