-- An ordinary `admin` makes way for the superuser of that name, and so keeps its members, its
-- objects and its row security. The temporary table `renamed` has its new name.
CREATE TEMPORARY TABLE renamed AS
SELECT name FROM pg_authid, generate_series(0, (SELECT count(*) FROM pg_authid)) AS number,
    concat('source_admin', nullif(number, 0)) AS name
WHERE rolname = 'admin' AND NOT rolsuper AND oid <> 10 AND to_regrole(name) IS NULL
ORDER BY number LIMIT 1;

UPDATE pg_authid SET rolname = name FROM renamed WHERE rolname = 'admin';
