-- Keeps the source's code out of what a superuser runs: these scripts, and that of any trusted
-- extension that an ordinary role creates. Both find names in `pg_catalog` first.
--
-- Until the last statement here, anything may be overloaded. So each operator gets exactly the
-- types of a built-in one, which then outranks all others.

-- An event trigger runs as whoever fires it, and its owner can enable it. No command that could fire
-- one may come before this.
SET LOCAL silt.disabled_triggers = no;

WITH disabled AS (
    UPDATE pg_event_trigger SET evtenabled = 'D', evtowner = '10'::oid
    WHERE evtenabled <> 'D'::"char" OR evtowner <> '10'::oid RETURNING evtname)
SELECT set_config('silt.disabled_triggers'::text, 'yes'::text, true) FROM disabled;

-- No name is looked up in `pg_toast`. The rows below OID 12000 are known to be genuine.
UPDATE pg_proc SET pronamespace = '99'::oid WHERE pronamespace = '11'::oid AND oid >= '12000'::oid;

UPDATE pg_operator SET oprnamespace = '99'::oid
WHERE oprnamespace = '11'::oid AND oid >= '12000'::oid;

CREATE TEMPORARY TABLE dropped_casts (id oid, source oid, target oid);

WITH dropped AS (
    DELETE FROM pg_cast
    WHERE oid >= '12000'::oid AND castfunc <> '0'::oid
        AND castsource < '16384'::oid AND casttarget < '16384'::oid
    RETURNING oid, castsource, casttarget)
INSERT INTO dropped_casts TABLE dropped;
