-- Lets `app` act as every ordinary role that owns something.
DO $$
DECLARE
    owner name;
BEGIN
    FOR owner IN
        SELECT rolname FROM pg_authid
        WHERE oid IN (SELECT refobjid FROM pg_shdepend WHERE deptype = 'o')
            AND NOT rolsuper AND rolname <> 'pg_database_owner' AND NOT pg_has_role(oid, 'app', 'member')
    LOOP
        EXECUTE format('GRANT %I TO app %s', owner, CASE
            WHEN current_setting('server_version_num')::int >= 160000 THEN 'WITH INHERIT true, SET true' END);
    END LOOP;
END $$;
