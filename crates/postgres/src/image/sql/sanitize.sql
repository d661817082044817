-- Removes from one database, and from the shared catalogs, what would give an ordinary role more
-- than it has in a new tenant, and the credentials of other servers. It lists each change in the
-- temporary table `removed`. It is safe to run again, and on a database that a tenant has used.
WITH changed AS (
    UPDATE pg_language SET lanpltrusted = false
    WHERE lanpltrusted AND (tableoid, oid) NOT IN (TABLE vouched) RETURNING lanname)
INSERT INTO removed SELECT format('the trust in language %I', lanname) FROM changed;

-- As in `roles.sql`, which was shorter when older tenants were made.
WITH changed AS (
    UPDATE pg_authid SET rolsuper = true WHERE oid IN (4569, 4570, 4571, 6182) AND NOT rolsuper
    RETURNING rolname)
INSERT INTO removed SELECT format('the right to grant %I', rolname) FROM changed;

-- Functions whose code SQL's privileges do not confine, and that Postgres or their extension does
-- not offer to everybody.
CREATE TEMPORARY TABLE restricted AS
WITH open AS (SELECT id FROM functions WHERE 'EXECUTE ' || trait || ' -' IN (TABLE genuine))
SELECT oid FROM pg_proc AS own
WHERE prokind <> 'a' AND prolang IN (SELECT oid FROM pg_language WHERE NOT lanpltrusted)
    AND oid NOT IN (TABLE open)
    -- `CREATE TYPE AS RANGE` makes these.
    AND NOT (prolang = 12 AND prosrc ~ '^(multi)?range_constructor[0-3]$' AND EXISTS (
        SELECT FROM pg_depend WHERE (classid, objid, deptype) = (own.tableoid, own.oid, 'i')))
    -- Another name for a built-in function that anyone may call, as a type's input function is.
    -- With types of another layout, it would read and write any memory.
    AND NOT (prolang = 12 AND oid >= 16384 AND EXISTS (
        SELECT FROM pg_proc AS original
        WHERE oid < 16384 AND oid IN (TABLE open) AND proisstrict <= own.proisstrict
            AND (prosrc, pronargs, proretset) = (own.prosrc, own.pronargs, own.proretset)
            AND NOT EXISTS (
                SELECT FROM unnest(array_append(own.proargtypes, own.prorettype),
                    array_append(original.proargtypes, original.prorettype)) AS pair (one, other)
                JOIN pg_type AS mine ON mine.oid = one JOIN pg_type AS theirs ON theirs.oid = other
                WHERE one <> other AND (one < 16384 OR theirs.typtype <> 'b'
                    OR (mine.typlen, mine.typbyval) <> (theirs.typlen, theirs.typbyval)))));

-- Each row is a statement, in the order in which they must run.
CREATE TEMPORARY VIEW statements (step, statement) AS
-- `demote.sql` passes over an `app` with the OID of a built-in role.
SELECT 0, 'ALTER ROLE app NOSUPERUSER' WHERE to_regrole('app') IN (TABLE superusers)
-- From 16 on, each grantor's grant is revoked by itself.
UNION ALL SELECT 0, format('REVOKE %s FROM %s%s', roleid::regrole, member::regrole, CASE
    WHEN current_setting('server_version_num')::int >= 160000 THEN format(' GRANTED BY %s CASCADE', grantor::regrole) END)
FROM pg_auth_members
-- These two are `pg_maintain` and `pg_create_subscription`, which `roles.sql` keeps from `app`.
WHERE (roleid IN (TABLE superusers) OR roleid IN (6337, 6304))
    AND (member NOT IN (TABLE superusers) OR member = to_regrole('app'))
-- An event trigger runs as whoever fires it, and a trusted extension's script runs as a superuser.
UNION ALL SELECT 1, format('DROP EVENT TRIGGER %I', evtname)
FROM pg_event_trigger
WHERE (tableoid, oid) NOT IN (SELECT classid, objid FROM pg_depend WHERE deptype = 'e')
-- A function's owner can grant it or replace it.
UNION ALL SELECT 2, format('ALTER ROUTINE %s OWNER TO %s', oid::regprocedure, 10::regrole)
FROM pg_proc
WHERE proowner NOT IN (TABLE superusers)
    AND (oid < 16384 OR pronamespace = 11 OR oid IN (TABLE restricted)
        -- An extension's script may call its functions in C.
        OR prolang = 13)
UNION ALL SELECT 3, format('ALTER ROUTINE %s SECURITY INVOKER', oid::regprocedure)
FROM pg_proc
WHERE prosecdef AND proowner IN (TABLE superusers)
    AND oid NOT IN (SELECT id FROM definers WHERE trait IN (TABLE genuine))
-- CREATEROLE lets `app` take any ordinary role, so a grant to one is a grant to all.
UNION ALL SELECT 4, format('REVOKE %s%s ON %s FROM %s CASCADE', privilege, columns, object,
    CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END)
FROM grants
WHERE trait NOT IN (TABLE genuine) AND (privilege <> 'EXECUTE' OR id IN (TABLE restricted))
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
    -- No login trigger is left to fire. Postgres leaves the flag for the next login to clear, and
    -- 17.10 tries that on a read-only compute too, where every login then fails.
    IF current_setting('server_version_num')::int >= 170000 THEN
        UPDATE pg_database SET dathasloginevt = false WHERE dathasloginevt AND datname = current_database();
    END IF;
END $$;

-- Settings that load code, and the search path of a superuser. Postgres reads `-` in a name as `_`.
WITH kept AS (
    SELECT setdatabase, setrole, setconfig AS old, ARRAY(
        SELECT setting FROM unnest(setconfig) AS setting
        WHERE translate(setting, '-', '_') !~* '^(\w+_preload_libraries|dynamic_library_path|extension_destdir|extension_control_path|lo_compat_privileges|allow_system_table_mods)='
            AND NOT (setting ~* '^search.path=' AND setrole IN (TABLE superusers))
    ) AS new
    FROM pg_db_role_setting
), changed AS (
    UPDATE pg_db_role_setting AS row SET setconfig = nullif(new, '{}') FROM kept
    WHERE (row.setdatabase, row.setrole) = (kept.setdatabase, kept.setrole) AND old <> new
    RETURNING old, new
)
-- Anyone may set the one that loads from `$libdir/plugins`.
INSERT INTO removed SELECT 'the setting ' || setting, setting ~ '^local_preload_libraries='
FROM changed, unnest(old) AS setting WHERE setting <> ALL (new);

DELETE FROM pg_db_role_setting WHERE setconfig IS NULL;

-- The gateway checks passwords, so nothing needs these.
WITH changed AS (
    UPDATE pg_authid SET rolpassword = NULL WHERE rolpassword IS NOT NULL RETURNING rolname, rolsuper)
INSERT INTO removed SELECT format('the password of role %I', rolname), NOT rolsuper FROM changed;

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
