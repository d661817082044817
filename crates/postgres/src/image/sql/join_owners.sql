-- Lets the roles that took over from superusers act as every ordinary owner, and names them for
-- `former_superusers.sql`. `app` is their member, so they can join neither it nor its members.
DO $$
DECLARE
    heirs name[] := ARRAY(SELECT rolname FROM pg_authid LEFT JOIN pg_temp.heirs ON id = oid
        WHERE NOT rolsuper AND rolname <> 'app' AND (rolname = 'silt_definer' OR id IS NOT NULL)
        ORDER BY former DESC NULLS FIRST);
    heir name;
    owner name;
    space name;
BEGIN
    FOREACH heir IN ARRAY heirs LOOP
        FOR owner IN
            SELECT rolname FROM pg_authid
            WHERE oid IN (SELECT refobjid FROM pg_shdepend WHERE deptype = 'o')
                AND NOT rolsuper AND rolname <> 'pg_database_owner' AND NOT pg_has_role(heir, oid, 'usage')
                AND NOT pg_has_role(oid, 'app', 'member') AND NOT pg_has_role(oid, heir, 'member')
        LOOP
            EXECUTE format('GRANT %I TO %I', owner, heir);
        END LOOP;
    END LOOP;
    -- Tablespaces stay with superusers.
    FOR space, heir IN
        SELECT spcname, role FROM pg_tablespace, unnest(array_append(heirs, 'app')) AS role
        WHERE oid >= 16384 AND spcowner IN (SELECT oid FROM pg_authid WHERE rolsuper)
    LOOP
        EXECUTE format('GRANT CREATE ON TABLESPACE %I TO %I', space, heir);
    END LOOP;
    -- A later superuser's functions may make schemas and temporary tables, also in a database of `app`.
    FOR heir IN
        SELECT name FROM pg_temp.heirs
        WHERE former <> 10 AND id IN (SELECT proowner FROM pg_proc WHERE prosecdef)
            AND NOT (has_database_privilege(id, current_database(), 'create')
                AND has_database_privilege(id, current_database(), 'temporary'))
            AND NOT EXISTS (
                SELECT FROM pg_database JOIN pg_authid r ON r.oid = datdba
                WHERE datname = current_database() AND rolsuper)
    LOOP
        EXECUTE format('GRANT CREATE, TEMPORARY ON DATABASE %I TO %I', current_database(), heir);
    END LOOP;
    -- The tenant's URLs are `app`'s, also if that has joined no owner.
    IF current_setting('silt.app') = 'limited' AND NOT has_database_privilege('app', current_database(), 'connect') THEN
        EXECUTE format('GRANT CONNECT ON DATABASE %I TO app', current_database());
    END IF;
    PERFORM set_config('silt.former_superusers', heirs::text, false);
END $$;
