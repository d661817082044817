-- Ends what `park.sql` began. Only what is genuine returns to `pg_catalog`.
DELETE FROM pg_depend WHERE classid = 'pg_cast'::regclass AND objid IN (SELECT id FROM dropped_casts);

INSERT INTO removed
SELECT format('DROP CAST (%s AS %s)', source::regtype, target::regtype) FROM dropped_casts;

INSERT INTO removed SELECT 'event triggers are disabled'
WHERE current_setting('silt.disabled_triggers', true) = 'yes';

CREATE TEMPORARY TABLE strangers AS
WITH parked (catalog, id, name) AS (
    SELECT tableoid, oid, proname FROM pg_proc WHERE pronamespace = 99
    UNION ALL SELECT tableoid, oid, oprname FROM pg_operator WHERE oprnamespace = 99)
SELECT * FROM parked WHERE (catalog, id) NOT IN (TABLE vouched);

INSERT INTO removed SELECT format('%s moves from pg_catalog to public', name) FROM strangers;

INSERT INTO pg_depend
SELECT catalog, id, 0, 'pg_namespace'::regclass, 'public'::text::regnamespace, 0, 'n' FROM strangers;

UPDATE pg_proc SET pronamespace = coalesce((
    SELECT 'public'::text::regnamespace::oid FROM strangers
    WHERE (catalog, id) = (pg_proc.tableoid, pg_proc.oid)), 11)
WHERE pronamespace = 99;

UPDATE pg_operator SET oprnamespace = coalesce((
    SELECT 'public'::text::regnamespace::oid FROM strangers
    WHERE (catalog, id) = (pg_operator.tableoid, pg_operator.oid)), 11)
WHERE oprnamespace = 99;
