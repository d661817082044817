-- Names the roles for `demote.sql`, which must follow in the same transaction.
CREATE TEMPORARY TABLE leaving AS SELECT oid AS id FROM pg_authid WHERE rolsuper EXCEPT TABLE superusers;

-- Only `app` and a superuser's members could use the attribute.
INSERT INTO removed
SELECT format('SUPERUSER of role %s', id::regrole),
    id <> to_regrole('app') AND id NOT IN (SELECT roleid FROM pg_auth_members)
FROM leaving;

-- Until now, these memberships would have let the heir's members become superusers.
UPDATE pg_auth_members SET member = heir.id FROM heir
WHERE member = 10 AND roleid IN (TABLE leaving) AND heir.id IN (TABLE demoted)
    AND roleid NOT IN (
        SELECT roleid FROM pg_auth_members WHERE member = heir.id);

SELECT set_config('silt.former_superusers', (ARRAY(SELECT id FROM leaving ORDER BY id) || ARRAY(TABLE demoted))::text, false);

DELETE FROM pg_shseclabel WHERE provider = 'silt demoted' AND objoid IN (TABLE leaving);

INSERT INTO pg_shseclabel SELECT id, 0, 'silt demoted', '' FROM leaving;
