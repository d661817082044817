-- Looks at the result of `sanitize.sql`, and fails if an ordinary role still has a way to run code
-- as a superuser, or outside SQL's privileges.

CREATE FUNCTION pg_temp.word(bytes bytea, at int) RETURNS bigint
RETURN get_byte(bytes, at) + 256 * get_byte(bytes, at + 1) + 65536 * get_byte(bytes, at + 2)
    + 16777216::bigint * get_byte(bytes, at + 3);

-- From 17 on, a prepared transaction's file is named by the 64-bit id that is nearest to the present.
CREATE FUNCTION pg_temp.state_file(id bigint) RETURNS text RETURN (
    SELECT 'pg_twophase/' || upper(CASE
        WHEN current_setting('server_version_num')::int < 170000 THEN lpad(to_hex(id), 8, '0')
        ELSE lpad(to_hex(present + (id - present)::bit(32)::int), 16, '0') END)
    FROM (SELECT pg_snapshot_xmax(pg_current_snapshot())::text::bigint) AS snapshot (present));

-- The catalogs in which a prepared transaction has added or removed a row. No query shows such
-- rows, and one that was written through another relation leaves no lock, so this reads the pages.
CREATE TEMPORARY VIEW pending (catalog) AS
WITH prepared (id) AS (
    SELECT transaction::text::bigint FROM pg_prepared_xact()
    -- Its file counts the subtransactions at byte 28. They follow the header and the padded name.
    UNION ALL SELECT pg_temp.word(state, 72 + (get_byte(state, 54) + 7) / 8 * 8 + 4 * number)
    FROM pg_prepared_xact(),
        pg_read_binary_file(pg_temp.state_file(transaction::text::bigint),
            0, 1000000000, true) AS state,
        generate_series(0, pg_temp.word(state, 28)::int - 1) AS number
),
headers (catalog, maker, remover, flags) AS MATERIALIZED (
    SELECT relname, pg_temp.word(page, place), pg_temp.word(page, place + 4),
        pg_temp.word(page, place + 18) >> 16
    FROM (SELECT relname, pg_relation_filepath(oid), pg_relation_size(oid) FROM pg_class
        WHERE oid < 16384 AND relkind = 'r' AND oid <> 'pg_largeobject'::regclass
            AND EXISTS (TABLE prepared) OFFSET 0) AS catalogs (relname, path, bytes),
        generate_series(0, bytes - 1, 8192) AS start,
        pg_read_binary_file(concat(path, '.' || nullif(start >> 30, 0)), start % (1 << 30), 8192, true) AS page,
        -- The line pointers lie between the page's header and its `pd_lower`.
        generate_series(24, (pg_temp.word(page, 12) & 65535)::int - 4, 4) AS pointer,
        LATERAL (SELECT (pg_temp.word(page, pointer) & 32767)::int) AS item (place)
    WHERE pg_temp.word(page, pointer) >> 15 & 3 = 1
)
-- The flags are `HEAP_XMIN_FROZEN`, `HEAP_XMAX_INVALID` with `LOCK_ONLY`, and `HEAP_XMAX_IS_MULTI`.
SELECT catalog FROM headers WHERE flags & 768 <> 768 AND maker IN (TABLE prepared)
UNION SELECT catalog FROM headers WHERE CASE
    WHEN flags & 2176 <> 0 THEN false
    WHEN flags & 4096 = 0 THEN remover IN (TABLE prepared)
    ELSE EXISTS (
        SELECT FROM pg_get_multixact_members(remover::text::xid)
        WHERE mode IN ('upd', 'nokeyupd') AND xid::text::bigint IN (TABLE prepared)) END;

CREATE TEMPORARY VIEW ways (way) AS
WITH built_in_owners (catalog, id, owner) AS (
    SELECT tableoid, oid, relowner FROM pg_class WHERE oid < 16384
    UNION ALL SELECT tableoid, oid, typowner FROM pg_type WHERE oid < 16384
    UNION ALL SELECT tableoid, oid, oprowner FROM pg_operator WHERE oid < 16384
    UNION ALL SELECT tableoid, oid, nspowner FROM pg_namespace WHERE oid IN (11, 99)
),
-- A source can give its own objects low OIDs. But no built-in table has any of these, except for
-- keys, NOT NULL (a constraint since 18), and the indexes that `foundations.sql` shows.
attachments (catalog, id, relation) AS (
    SELECT 'pg_class'::regclass::oid, indexrelid, indrelid FROM pg_index
    WHERE indexprs IS NOT NULL OR indpred IS NOT NULL OR indexrelid >= 12000 AND NOT (
        -- Only those of `information_schema`'s TOAST tables have no fixed OID. A reindex may replace them.
        indrelid IN (SELECT oid FROM pg_class WHERE oid >= 12000 AND relkind = 't')
        AND indclass = (SELECT indclass FROM pg_index WHERE indexrelid = 'pg_toast.pg_toast_1255_index'::regclass))
    UNION ALL SELECT 'pg_class'::regclass, inhrelid, least(inhparent, inhrelid) FROM pg_inherits
    UNION ALL SELECT tableoid, greatest(oid, reltoastrelid), least(oid, reltoastrelid) FROM pg_class
    WHERE greatest(oid, reltoastrelid) >= 16384
    UNION ALL SELECT tableoid, oid, tgrelid FROM pg_trigger
    UNION ALL SELECT tableoid, oid, polrelid FROM pg_policy
    UNION ALL SELECT tableoid, oid, stxrelid FROM pg_statistic_ext
    UNION ALL SELECT tableoid, oid, adrelid FROM pg_attrdef
    UNION ALL SELECT tableoid, oid, greatest(conrelid, contypid) FROM pg_constraint
    WHERE oid >= 16384 OR conrelid <> 0 AND contype NOT IN ('p', 'u', 'n')
),
catalog_types (id) AS (
    SELECT unnest(ARRAY[oid, typelem, typbasetype]) FROM pg_type
    WHERE oid < 16384 AND (typtype = 'p' OR oid IN (
        SELECT atttypid FROM pg_attribute JOIN pg_class ON pg_class.oid = attrelid
        WHERE attrelid < 16384 AND relkind = 'r' AND attnum > 0))
),
-- Postgres calls these functions without asking whether the user may.
callers (catalog, id, called) AS (
    SELECT tableoid, oid, ARRAY[tgfoid] FROM pg_trigger
    UNION ALL SELECT tableoid, oid, ARRAY[typinput, typoutput, typreceive, typsend, typmodin,
        typmodout, typanalyze, typsubscript]::oid[] FROM pg_type
    UNION ALL SELECT 'pg_type'::regclass, rngtypid, ARRAY[rngcanonical, rngsubdiff]::oid[] FROM pg_range
    UNION ALL SELECT tableoid, oid, ARRAY[amproc]::oid[] FROM pg_amproc
    UNION ALL SELECT tableoid, oid, ARRAY[oprcode, oprrest, oprjoin]::oid[] FROM pg_operator
    UNION ALL SELECT tableoid, oid, ARRAY[amhandler]::oid[] FROM pg_am
    UNION ALL SELECT tableoid, oid, ARRAY[prosupport]::oid[] FROM pg_proc
    UNION ALL SELECT tableoid, oid, ARRAY[conproc]::oid[] FROM pg_conversion
    UNION ALL SELECT tableoid, oid, ARRAY[trffromsql, trftosql]::oid[] FROM pg_transform
    UNION ALL SELECT tableoid, oid, ARRAY[tmplinit, tmpllexize]::oid[] FROM pg_ts_template
    UNION ALL SELECT tableoid, oid,
        ARRAY[prsstart, prstoken, prsend, prsheadline, prslextype]::oid[] FROM pg_ts_parser
    -- For an aggregate, it asks whether the owner may.
    UNION ALL SELECT 'pg_proc'::regclass, aggfnoid, ARRAY[aggtransfn, aggfinalfn, aggcombinefn,
        aggserialfn, aggdeserialfn, aggmtransfn, aggminvtransfn, aggmfinalfn]::oid[]
    FROM pg_aggregate JOIN pg_proc ON oid = aggfnoid WHERE proowner IN (TABLE superusers)
),
flaws (catalog, id, flaw) AS (
    -- Its triggers, its rules and the functions of its indexes run as its owner.
    SELECT tableoid, oid, 'belongs to a superuser' FROM pg_class
    WHERE oid >= 16384 AND relowner IN (TABLE superusers)
        AND (relkind IN ('r', 'p', 'v', 'm', 'f') OR relhasrules OR relhasindex)
        -- A temporary one outlives a crash, and any session can use a view of another's.
        AND (relpersistence <> 't' OR relacl IS NOT NULL
            OR oid IN (SELECT attrelid FROM pg_attribute WHERE attacl IS NOT NULL))
        -- This session's own may have default grants. It began by dropping all that was listed here.
        AND (tableoid, oid, pg_my_temp_schema()) NOT IN (
            SELECT classid, objid, refobjid FROM pg_depend WHERE refclassid = 'pg_namespace'::regclass)
    -- Whoever may write one would write the other. And a catalog can get the name of a missing file.
    UNION ALL SELECT catalog, id, 'is stored in the file of another relation' FROM (
        SELECT tableoid, oid, min(oid) OVER (PARTITION BY path)
        FROM pg_class, pg_relation_filepath(oid) AS path WHERE path IS NOT NULL) AS files (catalog, id, first)
    WHERE id <> first
    UNION ALL SELECT tableoid, oid, 'has no file' FROM pg_class, pg_relation_filepath(oid) AS path
    WHERE CASE
        WHEN relpersistence = 't' OR path IS NULL OR (pg_stat_file(path, true)).size >= 0 THEN false
        -- A session may have dropped or rewritten it meanwhile. This takes a lock, and so hears of that.
        WHEN pg_relation_size(oid) IS NOT NULL THEN pg_relation_filepath(oid) = path END
    -- A relation of another database, or of a copy of this one, could have the same file.
    UNION ALL SELECT tableoid, oid, 'is stored among the shared catalogs' FROM pg_class
    WHERE oid >= 16384 AND reltablespace = 1664
    -- A database's owner can have the catalogs analyzed and indexed, which their owner then does.
    UNION ALL SELECT tableoid, oid, 'would compare values in the catalogs' FROM pg_opclass
    WHERE oid >= 12000 AND opcdefault AND opcmethod IN (403, 405) AND opcintype IN (TABLE catalog_types)
    UNION ALL SELECT catalog, id, 'is built in, and belongs to an ordinary role'
    FROM built_in_owners WHERE owner NOT IN (TABLE superusers)
    UNION ALL SELECT catalog, id, 'was added to something that is built in'
    FROM attachments WHERE relation BETWEEN 1 AND 16383
    UNION ALL SELECT tableoid, oid, 'was added to something that is built in' FROM pg_rewrite
    WHERE ev_class < 16384 AND ev_type <> '1' AND (tableoid, oid) NOT IN (TABLE vouched)
    -- A superuser's tools read these. Release 15.7 changed the two exceptions.
    UNION ALL SELECT pg_class.tableoid, ev_class, 'is not as Postgres makes it'
    FROM pg_rewrite AS rule JOIN pg_class ON pg_class.oid = ev_class
    WHERE ev_class < 16384 AND relnamespace = 11 AND (rule.tableoid, rule.oid) NOT IN (TABLE vouched)
        AND relname NOT IN ('pg_stats_ext', 'pg_stats_ext_exprs')
    UNION ALL SELECT classid, objid, 'is built in, and uses something that is not' FROM pg_depend
    WHERE objid < 16384 AND refobjid >= 16384 AND deptype = 'n'
        AND classid IN ('pg_rewrite'::regclass, 'pg_proc'::regclass, 'pg_type'::regclass)
    UNION ALL SELECT tableoid, oid, 'is in a built-in schema, and is not as Postgres makes it' FROM pg_proc
    WHERE (oid < 16384 OR pronamespace = 11) AND (tableoid, oid) NOT IN (TABLE vouched)
    UNION ALL SELECT tableoid, oid, 'is in pg_catalog, and no extension makes it' FROM pg_type
    WHERE oid >= 16384 AND typnamespace = 11 AND (tableoid, oid) NOT IN (TABLE vouched)
    UNION ALL SELECT tableoid, oid, 'has a handler and a validator that no extension pairs'
    FROM pg_foreign_data_wrapper WHERE fdwhandler <> 0 AND (tableoid, oid) NOT IN (TABLE vouched)
    UNION ALL SELECT catalog, id, format('calls %s, which only superusers may', function::regprocedure)
    FROM callers, unnest(called) AS function WHERE function IN (TABLE restricted)
    UNION ALL SELECT tableoid, oid, 'is enabled' FROM pg_event_trigger WHERE evtenabled <> 'D'
)
SELECT format('%s %s', pg_describe_object(catalog, id, 0), flaw) FROM flaws
-- Postgres knows these roles by their OIDs, and honours a membership even if the role is gone.
UNION ALL SELECT format('the built-in role with OID %s is missing, or is no superuser', id)
FROM unnest('{4569, 4570, 4571, 6182}'::oid[]) AS id WHERE id NOT IN (TABLE superusers)
-- A database's owner is its member, by no row that could be deleted.
UNION ALL SELECT 'the role pg_database_owner is a superuser' WHERE 6171::oid IN (TABLE superusers)
UNION ALL SELECT format('%s had no effect', statement) FROM statements;

CREATE TEMPORARY TABLE ways_left AS TABLE ways LIMIT 30;

-- Whoever removes these, the past keeps them. No report is shown if there are any.
INSERT INTO removed TABLE ways_left;

-- These need not be ways, and any role can prepare a transaction.
CREATE TEMPORARY VIEW doubts (way) AS
-- It hides its changes until someone commits it. They are counted in the `ninvalmsgs` of its file.
SELECT format('the prepared transaction %L changes the catalogs', gid) FROM pg_prepared_xact()
JOIN pg_database ON oid = dbid AND datname = current_database()
WHERE pg_read_binary_file(pg_temp.state_file(transaction::text::bigint),
    48, 4, true) IS DISTINCT FROM '\x00000000'
-- A change to a catalog without a cache adds none.
UNION ALL SELECT format('a prepared transaction writes %s', catalog) FROM pending;

DO $$
DECLARE
    found text := (SELECT string_agg(way, '; ') FROM (TABLE ways_left UNION ALL TABLE doubts LIMIT 30) AS few);
BEGIN
    IF found IS NOT NULL THEN
        RAISE 'an ordinary role could still become a superuser, so change this and try again: %', found;
    END IF;
    -- `VACUUM FULL` keeps what a row replaced, if that was after a prepared transaction began.
    IF EXISTS (
        SELECT FROM pg_prepared_xact(), (
            SELECT xmin FROM pg_subscription UNION ALL SELECT xmin FROM pg_user_mapping
            UNION ALL SELECT xmin FROM pg_foreign_server UNION ALL SELECT xmin FROM pg_foreign_table
            UNION ALL SELECT xmin FROM pg_foreign_data_wrapper) AS live (writer)
        WHERE age(writer) BETWEEN 0 AND age(transaction))
    THEN
        RAISE 'a prepared transaction keeps the passwords of other servers in dead rows: '
            'end it, and try again';
    END IF;
END $$;
