-- Each superuser in `silt.definers` gives up its name to an ordinary role, as the first one does.
-- It stays a superuser, since it may own extensions. The table `namesakes` has the new roles.
CREATE TEMPORARY TABLE namesakes (id oid);

DO $$
DECLARE
    former record;
    heir oid;
BEGIN
    FOR former IN SELECT * FROM pg_authid WHERE oid = ANY (current_setting('silt.definers')::oid[]) LOOP
        UPDATE pg_authid SET rolname = 'pg_renamed' WHERE oid = former.oid;
        EXECUTE format('CREATE ROLE %I %sLOGIN CREATEROLE', former.rolname,
            CASE WHEN NOT former.rolcanlogin THEN 'NO' END);
        heir := (SELECT oid FROM pg_authid WHERE rolname = former.rolname);
        UPDATE pg_authid SET rolname = 'source_superuser_' || heir WHERE oid = former.oid;
        UPDATE pg_db_role_setting SET setrole = heir WHERE setrole = former.oid;
        INSERT INTO namesakes VALUES (heir);
    END LOOP;
END $$;
