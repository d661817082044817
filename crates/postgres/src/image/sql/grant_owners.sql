-- Lets `app` act as every ordinary role that owns something, if `heirs.sql` has found a need.
DO $$
DECLARE
    has_options boolean := current_setting('server_version_num')::int >= 160000;
    owner name;
    is_new boolean;
BEGIN
    FOR owner, is_new IN
        SELECT rolname, NOT pg_has_role('app', oid, CASE WHEN has_options THEN 'usage' ELSE 'member' END)
        FROM pg_authid, takeover
        WHERE oid IN (SELECT refobjid FROM pg_shdepend WHERE deptype = 'o')
            AND NOT rolsuper AND rolname <> 'pg_database_owner' AND NOT pg_has_role(oid, 'app', 'member')
    LOOP
        EXECUTE format('GRANT %I TO app %s', owner, CASE WHEN has_options THEN 'WITH INHERIT true, SET true' END);
        INSERT INTO removed SELECT format('GRANT %I TO app, which takes over from a superuser', owner), true
        WHERE is_new AND current_setting('silt.first_superuser') = '';
    END LOOP;
END $$;
