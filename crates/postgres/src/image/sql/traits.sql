-- Describes what Postgres or an extension may have made, in terms that are the same in any cluster.
-- An object is genuine if a new cluster with the same extensions has its trait. A source can write
-- anything in `pg_depend` and `pg_init_privs`, by `ALTER EXTENSION ADD`, so those prove nothing.
CREATE TEMPORARY VIEW function_traits (id, trait) AS
SELECT pg_proc.oid, ROW(proname, prokind, lanname, probin, prosrc, proisstrict, proretset,
    pg_get_function_sqlbody(pg_proc.oid), ARRAY(
        SELECT ROW(typname, typlen, typbyval)
        FROM unnest(array_append(coalesce(proallargtypes, proargtypes), prorettype))
            WITH ORDINALITY AS argument (type, place)
        JOIN pg_type ON pg_type.oid = type ORDER BY place))::text
FROM pg_proc JOIN pg_language ON pg_language.oid = prolang;

CREATE TEMPORARY TABLE functions AS
SELECT id, encode(sha256(textsend(trait)), 'hex') AS trait FROM function_traits;

CREATE INDEX ON functions (id);

-- Only those in C: one in SQL could be led to call the tenant's functions.
CREATE TEMPORARY VIEW definers AS
SELECT id, concat_ws(' ', 'definer', trait, proconfig) AS trait FROM pg_proc JOIN functions ON id = oid
WHERE prosecdef AND prolang = 13;

-- The grants that could reach beyond SQL's own objects.
CREATE TEMPORARY VIEW grants AS
WITH lists (catalog, id, object, columns, acl, trait) AS (
    SELECT pg_proc.tableoid, oid, 'ROUTINE ' || oid::regprocedure::text, '',
        coalesce(proacl, acldefault('f', proowner)), trait
    FROM pg_proc JOIN functions ON id = oid
    WHERE prokind <> 'a' AND prolang IN (SELECT oid FROM pg_language WHERE NOT lanpltrusted)
    UNION ALL SELECT tableoid, oid, 'TABLE ' || oid::regclass::text, '', relacl, oid::regclass::text
    FROM pg_class WHERE oid < 16384
    UNION ALL SELECT 'pg_class'::regclass, attrelid, 'TABLE ' || attrelid::regclass::text,
        format(' (%I)', attname), attacl, attrelid::regclass::text
    FROM pg_attribute WHERE attrelid < 16384 AND attacl IS NOT NULL
    UNION ALL SELECT tableoid, oid, format('SCHEMA %I', nspname), '', nspacl, nspname
    FROM pg_namespace WHERE nspname IN ('pg_catalog', 'pg_toast')
    UNION ALL SELECT tableoid, oid, format('PARAMETER %I', parname), '', paracl, parname
    FROM pg_parameter_acl
)
SELECT catalog, id, object, columns, privilege_type AS privilege, grantee,
    concat_ws(' ', privilege_type || columns, trait, grantee::regrole,
        -- A view is written with the rights of its owner.
        CASE WHEN privilege_type = 'UPDATE' THEN md5(pg_get_viewdef(id)) END) AS trait
FROM lists, aclexplode(acl)
WHERE grantee NOT IN (TABLE superusers);

CREATE TEMPORARY VIEW traits (catalog, id, trait) AS
SELECT 'pg_proc'::regclass::oid, id, trait FROM functions
UNION ALL SELECT pg_operator.tableoid, oid, concat_ws(' ', 'operator', oprname, trait)
FROM pg_operator JOIN functions ON id = oprcode
UNION ALL SELECT tableoid, oid, concat_ws(' ', 'type', typname, typtype) FROM pg_type
UNION ALL SELECT tableoid, oid, concat_ws(' ', 'language', (
    SELECT string_agg(trait, ' ' ORDER BY trait) FROM functions
    WHERE id IN (lanplcallfoid, laninline, lanvalidator)))
FROM pg_language WHERE lanpltrusted
UNION ALL SELECT tableoid, oid, concat_ws(' ', 'wrapper', (
    SELECT string_agg(trait, ' ' ORDER BY trait) FROM functions WHERE id IN (fdwhandler, fdwvalidator)))
FROM pg_foreign_data_wrapper
-- These views read no table, so they use none of their owner's rights.
UNION ALL SELECT c.tableoid, c.oid, 'view ' || md5(string_agg(
    replace(pg_get_ruledef(r.oid), ' ' || relnamespace::regnamespace::text || '.', ' '), ' '))
FROM pg_class AS c JOIN pg_rewrite AS r ON ev_class = c.oid
WHERE relname IN ('pg_stat_statements', 'pg_stat_statements_info', 'pg_buffercache', 'pg_buffercache_numa')
GROUP BY c.tableoid, c.oid
UNION ALL SELECT tableoid, oid, 'rule ' || md5(pg_get_ruledef(oid))
FROM pg_rewrite WHERE ev_class < 16384;
