-- What superusers own in this database, and an ordinary role may own as well. That leaves out functions
-- in untrusted languages, and the members of extensions, except for tables and views: those run code as
-- their owner.
CREATE TEMPORARY TABLE plain_objects AS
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
SELECT catalog, id, owner, type = 'view' AND (catalog, id) IN (TABLE vouched) AS is_harmless
FROM owned, pg_identify_object(catalog, id, 0)
WHERE owner IN (SELECT oid FROM pg_authid WHERE rolsuper)
    -- Lower numbers are built in. A source may have its data in the database `postgres`.
    AND (id >= 16384 OR type = 'large object' OR identity = 'public'
        OR type = 'database' AND current_setting('silt.is_import')::boolean)
    AND coalesce(schema, '') !~ '^pg_(toast|temp)'
    AND (catalog = 'pg_class'::regclass AND type <> 'sequence'
        OR schema IS DISTINCT FROM 'pg_catalog' AND NOT EXISTS (
            SELECT FROM pg_depend
            WHERE (classid, objid, objsubid) = (catalog, id, 0) AND deptype IN ('e', 'i')));

SELECT set_config('silt.needs_heir', (
    EXISTS (SELECT FROM plain_objects WHERE owner IN (TABLE superusers) AND NOT is_harmless)
    OR EXISTS (SELECT FROM pg_auth_members WHERE roleid = 10 AND member NOT IN (TABLE superusers)))::text, false);
