-- Sorts what superusers own in one database. The heir gets the `plain_objects` of those that stay
-- superusers, and the bootstrap superuser gets from the others what no ordinary role could have made.
INSERT INTO removed
SELECT format('a superuser''s rights in %s objects of %s', count(*), owner::regrole), bool_and(is_harmless)
FROM plain_objects WHERE owner NOT IN (TABLE superusers) GROUP BY owner;

DO $$
DECLARE
    here oid := (SELECT oid FROM pg_database WHERE datname = current_database());
    batch record;
    giver regrole;
    given bigint := 0;
    is_all_harmless boolean := true;
BEGIN
    FOR batch IN
        WITH moves (database, catalog, id, role, is_harmless) AS (
            -- Harmless views alone are no reason to make a heir.
            SELECT CASE catalog WHEN 'pg_database'::regclass THEN 0 ELSE here END, catalog, id,
                coalesce((TABLE heir), to_regrole('app')), is_harmless
            FROM plain_objects WHERE owner IN (TABLE superusers)
            UNION SELECT dbid, classid, objid, 10, true FROM pg_shdepend
            WHERE deptype = 'o' AND refobjid IN (SELECT oid FROM pg_authid WHERE rolsuper EXCEPT TABLE superusers)
                AND dbid IN (0, here) AND (classid, objid) NOT IN (SELECT catalog, id FROM plain_objects)
                AND CASE classid::regclass::text
                    -- A sequence or an index goes with its table.
                    WHEN 'pg_class' THEN objid < 16384
                    WHEN 'pg_database' THEN objid IN (SELECT oid FROM pg_database WHERE oid < 16384 AND datistemplate)
                    -- As an ordinary role, `app` may have created it.
                    WHEN 'pg_extension' THEN refobjid <> to_regrole('app')
                    ELSE classid <> ALL ('{pg_default_acl, pg_user_mapping, pg_publication}'::regclass[]) END
        )
        SELECT database, catalog, array_agg(id) AS ids, role::regrole, bool_and(is_harmless) AS is_harmless
        FROM moves
        GROUP BY database, catalog, role, id::bigint / CASE catalog WHEN 'pg_largeobject'::regclass THEN 1000 ELSE 1 END
        ORDER BY min(id)
    LOOP
        -- `ALTER ... OWNER` needs a name, which not every object has in a form that Postgres reads back.
        -- `REASSIGN OWNED` goes by `pg_shdepend`. No other session ever sees the role that it is given.
        DECLARE
            name name := 'silt_' || replace(gen_random_uuid()::text, '-', '');
        BEGIN
            SET LOCAL exit_on_error = off;
            EXECUTE 'CREATE ROLE ' || name;
            giver := to_regrole(name);
            DELETE FROM pg_shdepend
            WHERE (dbid, classid, deptype) = (batch.database, batch.catalog, 'o') AND objid = ANY (batch.ids);
            INSERT INTO pg_shdepend
            SELECT batch.database, batch.catalog, unnest(batch.ids), 0, 'pg_authid'::regclass, giver, 'o';
            EXECUTE format('REASSIGN OWNED BY %s TO %s', giver, batch.role);
            DELETE FROM pg_shdepend WHERE (refclassid, refobjid) = ('pg_authid'::regclass, giver);
            EXECUTE 'DROP ROLE ' || name;
        EXCEPTION
            WHEN lock_not_available THEN
                RAISE '% would stay a superuser''s, since it is locked: end the prepared or long '
                    'transaction that holds it, and try again', pg_describe_object(batch.catalog, batch.ids[1], 0);
            WHEN OTHERS THEN
                RAISE 'cannot give away %: %', pg_describe_object(batch.catalog, batch.ids[1], 0), SQLERRM;
        END;
        -- The first change is listed in its own transaction, and counted below.
        INSERT INTO removed SELECT '', true WHERE given = 0;
        IF is_all_harmless AND NOT batch.is_harmless THEN
            UPDATE removed SET is_harmless = false WHERE what = '';
            is_all_harmless := false;
        END IF;
        -- One transaction could not lock them all.
        COMMIT;
        given := given + cardinality(batch.ids);
    END LOOP;
    UPDATE removed SET what = format('the owner of %s objects of superusers', given) WHERE what = '';
END $$;

-- A role's members inherit its policies. The bootstrap superuser has no rows in `pg_shdepend`.
WITH moved AS (
    UPDATE pg_policy SET polroles = array_replace(polroles, 10::oid, id) FROM heir
    WHERE 10::oid = ANY (polroles) AND id <> ALL (polroles) AND id IN (TABLE demoted)
    RETURNING pg_policy.tableoid, oid, id)
INSERT INTO pg_shdepend
SELECT database.oid, moved.tableoid, moved.oid, 0, 'pg_authid'::regclass, id, 'r'
FROM moved, pg_database AS database WHERE datname = current_database();
