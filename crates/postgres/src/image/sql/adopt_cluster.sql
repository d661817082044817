-- In a source that has never made anything, single-user mode would give out built-in OIDs.
BEGIN;

DO $$ BEGIN WHILE lo_create(0) < 16384 LOOP END LOOP; END $$;

ROLLBACK;

-- The first superuser owns the catalogs, so it must stay a superuser. It gives up its name to an
-- ordinary role, the heir, which takes over its other objects: a dump then names the same owners.
DO $$
DECLARE
    former name := (SELECT rolname FROM pg_authid WHERE oid = 10);
BEGIN
    IF former <> 'admin' THEN
        UPDATE pg_authid
        SET rolname = CASE WHEN to_regrole('admin') IS NULL THEN 'admin' ELSE 'first_admin' END
        WHERE oid = 10;
        EXECUTE format('CREATE ROLE %I LOGIN', former);
        UPDATE pg_db_role_setting SET setrole = (SELECT oid FROM pg_authid WHERE rolname = former)
        WHERE setrole = 10;
    END IF;
END $$;
