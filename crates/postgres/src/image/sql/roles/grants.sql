-- Gives the roles in `silt.former_superusers` plain grants on what belongs to the roles that
-- `demote.sql` could not let them join. It runs in one database, as a superuser or as a member of every
-- owner, and opens nothing that a superuser owns, except for tablespaces.
DO $$
DECLARE
    former regrole;
    object record;
    kind text;
BEGIN
    FOR former IN
        SELECT oid FROM pg_roles WHERE oid = ANY (current_setting('silt.former_superusers')::oid[]) AND NOT rolsuper
    LOOP
        FOR object IN
            WITH database AS (SELECT * FROM pg_database WHERE datname = current_database()),
            closed (name, owner) AS (
                SELECT 'TABLE ' || oid::regclass, relowner FROM pg_class
                WHERE relkind IN ('r', 'p', 'v', 'm', 'f', 'S') AND relpersistence <> 't'
                UNION ALL SELECT format('SCHEMA %I', nspname), nspowner FROM pg_namespace
                UNION ALL SELECT format('DATABASE %I', datname), datdba FROM database
                UNION ALL SELECT format('TYPE %s.%I', typnamespace::regnamespace, typname), typowner FROM pg_type
                WHERE typacl IS NOT NULL AND NOT has_type_privilege(former, oid, 'usage')
                -- Without `IN`, the arguments could also match a procedure's that has some for output.
                UNION ALL SELECT format('ROUTINE %s.%I(%s)', pronamespace::regnamespace, proname, (
                    SELECT string_agg('IN ' || type::regtype, ', ' ORDER BY place)
                    FROM unnest(proargtypes) WITH ORDINALITY AS argument (type, place))), proowner
                FROM pg_proc WHERE NOT has_function_privilege(former, oid, 'execute')
            )
            SELECT name FROM closed, database, pg_roles AS r
            WHERE r.oid = CASE owner WHEN 'pg_database_owner'::regrole THEN datdba ELSE owner END
                AND NOT rolsuper AND NOT pg_has_role(former, owner, 'usage')
            UNION ALL SELECT format('TABLESPACE %I', spcname) FROM pg_tablespace
            WHERE oid >= 16384 AND NOT has_tablespace_privilege(former, oid, 'create')
        LOOP
            EXECUTE format('GRANT ALL ON %s TO %s', object.name, former);
        END LOOP;
        -- If `app` migrates in its stead, its functions must be able to write to what `app` makes.
        CONTINUE WHEN former = to_regrole('app') OR NOT pg_has_role('app', former, 'usage')
            OR NOT EXISTS (SELECT FROM pg_proc WHERE proowner = former AND prosecdef AND provolatile = 'v');
        FOREACH kind IN ARRAY ARRAY['TABLES', 'SEQUENCES', 'SCHEMAS'] LOOP
            EXECUTE format('ALTER DEFAULT PRIVILEGES FOR ROLE app GRANT ALL ON %s TO %s', kind, former);
        END LOOP;
    END LOOP;
END $$;
