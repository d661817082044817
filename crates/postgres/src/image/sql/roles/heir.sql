-- The bootstrap superuser owns the catalogs, so it cannot be demoted. If `silt.needs_heir` is on, it
-- gives its name and its members to a new role, the heir, which `owners.sql` gives its objects.
-- `name_superuser.sql` must follow in the same transaction.
DO $$
DECLARE
    first pg_authid := (SELECT it FROM pg_authid it WHERE oid = 10);
    id oid := (TABLE heir);
BEGIN
    IF NOT current_setting('silt.needs_heir')::boolean THEN RETURN; END IF;
    IF id IS NULL OR first.rolname <> current_setting('silt.superuser') THEN
        UPDATE pg_authid SET rolname = 'pg_nameless' WHERE oid = 10;
        EXECUTE format('CREATE ROLE %I BYPASSRLS', first.rolname);
        UPDATE pg_authid
        SET (rolinherit, rolcanlogin, rolvaliduntil) = (first.rolinherit, first.rolcanlogin, first.rolvaliduntil)
        WHERE rolname = first.rolname RETURNING oid INTO id;
        WITH moved AS (UPDATE pg_auth_members SET roleid = id WHERE roleid = 10 RETURNING member)
        INSERT INTO removed SELECT format('the superuser that %s could become', member::regrole)
        FROM moved WHERE member NOT IN (TABLE superusers);
        UPDATE pg_auth_members SET member = id
        WHERE member = 10 AND roleid IN (SELECT oid FROM pg_authid WHERE oid >= 12000 AND NOT rolsuper);
        DELETE FROM pg_shseclabel WHERE provider = 'silt heir';
        INSERT INTO pg_shseclabel VALUES (id, 0, 'silt heir', '');
        INSERT INTO removed SELECT format('SUPERUSER of role %I: the superuser is now %I',
            first.rolname, current_setting('silt.superuser')), true
        WHERE first.rolname <> current_setting('silt.superuser');
        -- In a tenant, these are the operator's.
        IF current_setting('silt.is_import')::boolean THEN
            UPDATE pg_db_role_setting SET setrole = id WHERE setrole = 10;
        END IF;
    END IF;
    INSERT INTO pg_shseclabel SELECT id, 0, 'silt demoted', '' WHERE id NOT IN (TABLE demoted);
END $$;
