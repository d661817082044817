-- A database's objects, with what decides their answers, in words that are the same on any server.
-- Definitions are not among that, since Postgres does not print one as it has read it.
WITH listed (catalog, id, owner, privileges) AS (
    SELECT tableoid, oid, nspowner, coalesce(nspacl, acldefault('n', nspowner)) FROM pg_namespace
    WHERE nspname !~ '^pg_'
    UNION ALL SELECT tableoid, oid, relowner,
        coalesce(relacl, acldefault(CASE relkind WHEN 'S' THEN 's' ELSE 'r' END::"char", relowner))
    FROM pg_class WHERE relkind IN ('r', 'p', 'v', 'm', 'f', 'S')
    UNION ALL SELECT tableoid, oid, proowner, coalesce(proacl, acldefault('f', proowner)) FROM pg_proc p
    WHERE NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (p.tableoid, p.oid, 'i'))
    UNION ALL SELECT tableoid, oid, typowner, coalesce(typacl, acldefault('T', typowner)) FROM pg_type t
    WHERE NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (t.tableoid, t.oid, 'i'))
        AND typisdefined
    UNION ALL SELECT tableoid, oid, oprowner, NULL FROM pg_operator WHERE oprcode <> 0
    UNION ALL SELECT tableoid, oid, opcowner, NULL FROM pg_opclass
    UNION ALL SELECT tableoid, oid, collowner, NULL FROM pg_collation WHERE collnamespace <> 11
    UNION ALL SELECT tableoid, oid, cfgowner, NULL FROM pg_ts_config
    UNION ALL SELECT tableoid, oid, dictowner, NULL FROM pg_ts_dict
    UNION ALL SELECT tableoid, oid, NULL, NULL FROM pg_extension
    UNION ALL SELECT tableoid, oid, NULL, NULL FROM pg_cast
    UNION ALL SELECT 'pg_class'::regclass, indexrelid, NULL, NULL FROM pg_index WHERE indisvalid
    -- Postgres names the parts of a partitioned foreign key itself, and those for NOT NULL from 18 on.
    UNION ALL SELECT tableoid, oid, NULL, NULL FROM pg_constraint
    WHERE contype NOT IN ('n', 't') AND (contype <> 'f' OR conparentid = 0)
    UNION ALL SELECT tableoid, oid, NULL, NULL FROM pg_trigger WHERE NOT tgisinternal AND tgparentid = 0
    UNION ALL SELECT tableoid, oid, NULL, NULL FROM pg_policy
    UNION ALL SELECT tableoid, oid, NULL, NULL FROM pg_rewrite WHERE ev_type <> '1'
),
members AS (
    SELECT classid AS catalog, objid AS id, quote_ident(extname) AS extension
    FROM pg_depend JOIN pg_extension e ON e.oid = refobjid WHERE deptype = 'e'
),
-- A default counts as its table, and the rule that makes a view as that view.
calls AS (
    SELECT CASE WHEN coalesce(adrelid, ev_class) IS NULL THEN classid ELSE 'pg_class'::regclass END AS catalog,
        coalesce(adrelid, ev_class, objid) AS id, refclassid, refobjid
    FROM pg_depend
    LEFT JOIN pg_attrdef a ON (a.tableoid, a.oid) = (classid, objid)
    LEFT JOIN pg_rewrite r ON (r.tableoid, r.oid) = (classid, objid) AND ev_type = '1'
    WHERE deptype IN ('n', 'a') AND refobjid >= 16384 AND refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass)
),
facts (catalog, id, aspect, role, text) AS (
    SELECT catalog, id, 'owner', pg_get_userbyid(owner), format('the owner %s', owner::regrole)
    FROM listed WHERE owner IS NOT NULL
    UNION ALL
    SELECT catalog, id, 'privilege', pg_get_userbyid(nullif(grantee, 0)), concat(privilege_type, place, ' for ',
        CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END,
        CASE WHEN is_grantable THEN ' with grant option' END, ' from ' || nullif(grantor, owner)::regrole)
    FROM (
        SELECT *, '' FROM listed
        UNION ALL SELECT c.tableoid, c.oid, relowner, attacl, format(' (%I)', attname)
        FROM pg_attribute JOIN pg_class c ON c.oid = attrelid WHERE attacl IS NOT NULL AND NOT attisdropped
    ) lists(catalog, id, owner, privileges, place), aclexplode(nullif(privileges, '{}'))
    -- From 17 on, ALL has this too.
    WHERE privilege_type <> 'MAINTAIN'
    UNION ALL
    -- Another version of an extension may give a function more arguments.
    SELECT calls.catalog, calls.id, 'call', NULL,
        'a call of ' || CASE WHEN extension IS NULL THEN identity ELSE split_part(identity, '(', 1) || ' of ' || extension END
    FROM calls LEFT JOIN members ON (members.catalog, members.id) = (refclassid, refobjid),
        pg_identify_object(refclassid, refobjid, 0)
    UNION ALL
    SELECT c.tableoid, c.oid, 'shape', NULL, format('the column %I %s', attname, format_type(atttypid, NULL))
    FROM pg_class c JOIN pg_attribute ON attrelid = c.oid
    WHERE relkind IN ('r', 'p') AND attnum > 0 AND NOT attisdropped
    UNION ALL
    SELECT c.tableoid, c.oid, 'order', NULL,
        'the order of columns ' || string_agg(quote_ident(attname), ' ' ORDER BY attnum)
    FROM pg_class c JOIN pg_attribute ON attrelid = c.oid
    WHERE relkind = 'r' AND attnum > 0 AND NOT attisdropped GROUP BY 1, 2
    UNION ALL
    SELECT tableoid, oid, 'shape', NULL, CASE WHEN relforcerowsecurity THEN 'forced ' ELSE '' END || 'row security'
    FROM pg_class WHERE relrowsecurity
    UNION ALL
    SELECT c.tableoid, c.oid, 'shape', NULL, format('the parent %s', inhparent::regclass)
    FROM pg_inherits JOIN pg_class c ON c.oid = inhrelid WHERE relkind IN ('r', 'p') AND NOT inhdetachpending
    UNION ALL
    SELECT p.tableoid, oid, 'shape', NULL, format('a %s rule for %s',
        CASE WHEN polpermissive THEN 'permissive' ELSE 'restrictive' END,
        CASE role WHEN 0 THEN 'PUBLIC' ELSE role::regrole::text END)
    FROM pg_policy p, unnest(polroles) role
    UNION ALL
    SELECT c.tableoid, c.oid, 'limit', NULL, 'row security for role app'
    FROM pg_class c, pg_roles r
    WHERE rolname = 'app' AND relrowsecurity AND NOT (rolsuper OR rolbypassrls)
        AND has_any_column_privilege(r.oid, c.oid, 'select, insert, update')
        AND (relforcerowsecurity OR NOT pg_has_role(r.oid, relowner, 'usage'))
    UNION ALL
    SELECT p.tableoid, p.oid, 'limit', NULL, 'its exception of role app'
    FROM pg_policy p, pg_roles r
    WHERE rolname = 'app' AND NOT rolbypassrls AND 0 <> ALL (polroles)
        AND has_any_column_privilege(r.oid, polrelid, 'select, insert, update')
        AND NOT EXISTS (SELECT FROM unnest(polroles) role WHERE pg_has_role(r.oid, role, 'usage'))
    UNION ALL
    SELECT tableoid, oid, 'version', NULL, 'version ' || extversion FROM pg_extension
),
-- A word that becomes a keyword, as `json` did, gains quotes or loses its schema.
spelling AS (SELECT 'pg_catalog\.|"([a-z_]+)"'),
described AS (
    SELECT catalog, id, json_agg(json_build_object('aspect', aspect, 'role', role, 'text', regexp_replace(text, (TABLE spelling), '\1', 'g'))) AS facts
    FROM facts WHERE text IS NOT NULL AND (id >= 16384 OR id = 2200) GROUP BY catalog, id
),
wholes AS (
    SELECT classid AS catalog, objid AS id, json_agg(ARRAY[refclassid, refobjid]::int8[]) AS part_of,
        bool_or(relpersistence = 't') AS is_temporary
    FROM pg_depend LEFT JOIN pg_class c ON (c.tableoid, c.oid) = (refclassid, refobjid)
    WHERE deptype <> 'n' AND objid >= 16384 AND (classid, objid) <> (refclassid, refobjid)
    GROUP BY 1, 2
)
SELECT ARRAY[catalog, id]::int8[] AS id, it.type AS kind, identity, extension,
    regexp_replace(identity, (TABLE spelling), '\1', 'g') AS key,
    coalesce(part_of, '[]') AS part_of, coalesce(facts, '[]') AS facts
FROM (SELECT * FROM listed WHERE id >= 16384 OR (catalog, id) = ('pg_namespace'::regclass, 2200)) own
LEFT JOIN members USING (catalog, id)
LEFT JOIN described USING (catalog, id)
LEFT JOIN wholes USING (catalog, id),
    pg_identify_object(catalog, id, 0) it
WHERE identity IS NOT NULL AND coalesce(schema, identity) !~ '^(pg_(toast|temp)|information_schema$)'
    AND is_temporary IS NOT TRUE
ORDER BY own.id
