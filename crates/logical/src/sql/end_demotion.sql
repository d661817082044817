-- The load's session goes on as a role that can act as every owner.
DO $$
BEGIN
    EXECUTE format('GRANT %s TO pg_loader', (
        SELECT string_agg(oid::regrole::text, ', ') FROM pg_authid
        WHERE oid >= 12000 AND NOT rolsuper AND rolname NOT IN ('pg_loader', 'silt_role_admin')));
    UPDATE pg_authid SET rolname = current_setting('silt.name_of_loader') WHERE rolname = 'pg_loader';
END $$;
