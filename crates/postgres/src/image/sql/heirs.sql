-- The ordinary roles to which an import has given the names of superusers.
CREATE TEMPORARY TABLE heirs (former, id, name) AS
SELECT 10::oid, oid, rolname FROM pg_authid
WHERE NOT rolsuper AND textsend(rolname::text) = decode(current_setting('silt.first_superuser'), 'hex')
UNION ALL SELECT to_regrole('source_superuser_' || oid), oid, rolname FROM pg_authid
WHERE oid = ANY (current_setting('silt.namesakes')::oid[]);

-- Has a row if `app` needs a superuser's reach: to migrate an import, as it is a superuser until
-- now, or as it is about to own what runs as one.
CREATE TEMPORARY TABLE takeover AS
WITH superusers AS (SELECT oid FROM pg_authid WHERE rolsuper)
SELECT WHERE current_setting('silt.first_superuser') <> '' OR to_regrole('app') IN (TABLE superusers) OR EXISTS (
    SELECT tableoid, oid FROM pg_class WHERE relhasrules AND oid >= 16384 AND relpersistence <> 't'
        AND relowner IN (TABLE superusers)
    UNION SELECT tableoid, oid FROM pg_proc WHERE prosecdef AND proowner IN (TABLE superusers)
    EXCEPT SELECT classid, objid FROM pg_depend WHERE deptype = 'e');
