-- Lets the views, rules and `SECURITY DEFINER` functions of former superusers reach what they did.
-- The setting `silt.former_superusers` lists those roles, as an array of names. It runs in one
-- database, as `app` or as a superuser, and opens only what ordinary roles own.
DO $$
DECLARE
    former record;
    object record;
BEGIN
    FOR former IN
        SELECT oid, rolname AS name FROM pg_roles
        WHERE rolname = ANY (current_setting('silt.former_superusers')::name[]) AND oid IN (
            SELECT relowner FROM pg_class WHERE relhasrules
            UNION SELECT proowner FROM pg_proc WHERE prosecdef)
        ORDER BY rolname
    LOOP
        -- Memberships cannot form a circle, so it has not joined `app`, nor its own members.
        FOR object IN
            WITH owned (kind, name, owner) AS (
                SELECT 'TABLE', oid::regclass::text, relowner FROM pg_class
                WHERE relkind IN ('r', 'p', 'v', 'm', 'f', 'S') AND relpersistence <> 't'
                UNION ALL SELECT 'SCHEMA', quote_ident(nspname), nspowner FROM pg_namespace
                UNION ALL SELECT 'ROUTINE', oid::regprocedure::text, proowner FROM pg_proc
                WHERE NOT has_function_privilege(former.oid, oid, 'execute')
            )
            SELECT kind, name, rolname AS owner FROM owned JOIN pg_roles ON oid = owner
            WHERE NOT rolsuper AND NOT pg_has_role(former.oid, owner, 'usage')
        LOOP
            EXECUTE format('GRANT ALL ON %s %s TO %I', object.kind, object.name, former.name);
        END LOOP;
    END LOOP;
END $$;
