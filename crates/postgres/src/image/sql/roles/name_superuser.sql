-- Gives the bootstrap superuser the name in `silt.superuser`, if it is `pg_nameless`. A role that has
-- that name makes way, which the temporary table `renamed` then says.
CREATE TEMPORARY TABLE renamed AS
SELECT oid AS id, format('the name of role %I: it is now %I', rolname, name) AS what, name
FROM pg_authid, generate_series(0, (SELECT count(*) FROM pg_authid)) AS number,
    concat('former_admin', nullif(number, 0)) AS name
WHERE rolname = current_setting('silt.superuser') AND oid <> 10
    AND to_regrole('pg_nameless') = 10 AND to_regrole(name) IS NULL
ORDER BY number LIMIT 1;

UPDATE pg_authid SET rolname = name FROM renamed WHERE oid = id;

UPDATE pg_authid SET rolname = current_setting('silt.superuser'), rolsuper = true, rolcanlogin = true
WHERE oid = 10 AND rolname = 'pg_nameless';
