-- Passes on what superusers own in one database: to the owner's heir if it has one, and
-- else to `app`. Functions in untrusted languages stay with superusers, and so do the members of
-- extensions, except for tables and views: those run code as their owner. Where that
-- would change what row security shows, an import has `silt_definer` stand in for `app`.
DO $$
DECLARE
    is_import boolean := current_setting('silt.first_superuser') <> '';
    other_heir name := CASE
        WHEN NOT is_import OR current_setting('silt.app') = 'superuser' THEN 'app'
        WHEN current_setting('silt.app') = 'limited' THEN 'silt_definer'
        -- `app` cannot join its own members.
        WHEN EXISTS (
            SELECT FROM pg_class JOIN pg_authid r ON r.oid = relowner
            WHERE relforcerowsecurity
                OR relrowsecurity AND NOT rolsuper AND rolname <> 'app' AND pg_has_role(r.oid, 'app', 'member')
        ) AND EXISTS (
            SELECT FROM pg_authid WHERE rolsuper AND oid NOT IN (SELECT former FROM heirs) AND oid IN (
                SELECT relowner FROM pg_class WHERE relhasrules AND oid >= 16384
                UNION SELECT proowner FROM pg_proc WHERE prosecdef)) THEN 'silt_definer'
        ELSE 'app' END;
    object record;
    given bigint := 0;
    is_all_harmless boolean := true;
BEGIN
    FOR object IN
        WITH owned (catalog, id, owner) AS (
            SELECT tableoid, oid, relowner FROM pg_class WHERE relkind IN ('r', 'p', 'v', 'm', 'f')
            UNION ALL SELECT tableoid, oid, relowner FROM pg_class WHERE relkind = 'S'
                AND NOT EXISTS (
                    SELECT FROM pg_depend
                    WHERE (classid, objid, deptype) = (pg_class.tableoid, pg_class.oid, 'a'))
            UNION ALL SELECT tableoid, oid, proowner FROM pg_proc
                WHERE prokind = 'a' OR prolang IN (SELECT oid FROM pg_language WHERE lanpltrusted)
            UNION ALL SELECT tableoid, oid, nspowner FROM pg_namespace WHERE nspname !~ '^pg_'
            UNION ALL SELECT tableoid, oid, typowner FROM pg_type WHERE typtype IN ('c', 'd', 'e', 'r')
            UNION ALL SELECT tableoid, oid, oprowner FROM pg_operator
            UNION ALL SELECT tableoid, oid, collowner FROM pg_collation
            UNION ALL SELECT tableoid, oid, stxowner FROM pg_statistic_ext
            UNION ALL SELECT tableoid, oid, cfgowner FROM pg_ts_config
            UNION ALL SELECT tableoid, oid, dictowner FROM pg_ts_dict
            UNION ALL SELECT 'pg_largeobject'::regclass, oid, lomowner FROM pg_largeobject_metadata
            UNION ALL SELECT tableoid, oid, datdba FROM pg_database
                WHERE datname = current_database() AND NOT datistemplate
        )
        -- `ALTER AGGREGATE` would want `*` for no arguments.
        SELECT CASE type WHEN 'statistics object' THEN 'statistics' WHEN 'aggregate' THEN 'routine'
                ELSE type END AS type, identity, id,
            coalesce((SELECT heirs.name FROM heirs WHERE former = owner), other_heir) AS heir,
            type = 'view' AND (catalog, id) IN (TABLE vouched) AS is_harmless
        FROM owned, pg_identify_object(catalog, id, 0)
        WHERE owner IN (SELECT oid FROM pg_authid WHERE rolsuper)
            -- Lower numbers are built in. A source may have its data in the database `postgres`.
            AND (id >= 16384 OR type = 'large object' OR identity = 'public'
                OR type = 'database' AND is_import)
            AND coalesce(schema, '') !~ '^pg_(toast|temp)'
            AND (catalog = 'pg_class'::regclass AND type <> 'sequence'
                OR schema IS DISTINCT FROM 'pg_catalog' AND NOT EXISTS (
                    SELECT FROM pg_depend
                    WHERE (classid, objid, objsubid) = (catalog, id, 0) AND deptype IN ('e', 'i')))
    LOOP
        IF object.heir = 'silt_definer' AND to_regrole('silt_definer') IS NULL THEN
            CREATE ROLE silt_definer BYPASSRLS;
            -- As `roles.sql` has done for the source's roles.
            IF current_setting('server_version_num')::int >= 160000 THEN
                EXECUTE 'GRANT silt_definer TO silt_role_admin WITH ADMIN true, INHERIT false, SET false';
            END IF;
        END IF;
        BEGIN
            SET LOCAL exit_on_error = off;
            EXECUTE format('ALTER %s %s OWNER TO %I', object.type, object.identity, object.heir);
        EXCEPTION
            WHEN lock_not_available THEN
                RAISE '% % would stay a superuser''s, since it is locked: end the prepared or long '
                    'transaction that holds it, and try again', object.type, object.identity;
            WHEN OTHERS THEN
                RAISE 'cannot give away % %: %', object.type, object.identity, SQLERRM;
        END;
        -- The first change is listed in its own transaction, and counted below.
        INSERT INTO removed SELECT '', true WHERE given = 0;
        IF is_all_harmless AND NOT object.is_harmless THEN
            UPDATE removed SET is_harmless = false WHERE what = '';
            is_all_harmless := false;
        END IF;
        -- One transaction could not lock them all.
        COMMIT;
        given := given + 1;
    END LOOP;
    -- Its views and functions must also reach what `app` makes in a superuser's stead.
    FOR object IN
        SELECT kind, rolname FROM pg_authid, unnest(ARRAY['TABLES', 'SEQUENCES', 'SCHEMAS']) AS kind
        WHERE (rolname, other_heir, current_setting('silt.app')) = ('silt_definer', 'silt_definer', 'new')
            OR oid IN (SELECT id FROM heirs JOIN pg_proc ON proowner = id WHERE former <> 10 AND prosecdef)
    LOOP
        EXECUTE format('ALTER DEFAULT PRIVILEGES FOR ROLE app GRANT ALL ON %s TO %I', object.kind, object.rolname);
    END LOOP;
    UPDATE removed SET what = format('the owner of %s objects of superusers', given) WHERE what = '';
END $$;
