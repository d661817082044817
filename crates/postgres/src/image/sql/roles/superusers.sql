-- The superusers that stay: the built-in roles, and this session's. All others are demoted once every
-- database has been examined, so the scripts treat them as ordinary roles already.
CREATE TEMPORARY VIEW superusers AS
SELECT oid FROM pg_authid WHERE rolsuper AND (oid < 12000 OR rolname = session_user);

-- These labels are on no object, so no dump shows them. `silt heir` marks the ordinary role that has
-- taken over from the bootstrap superuser. `silt demoted` marks a former superuser until it has its
-- grants in every database, so that a run that is cut short can be repeated.
CREATE TEMPORARY VIEW labelled (id, label) AS
SELECT oid, provider FROM pg_shseclabel JOIN pg_authid ON oid = objoid
WHERE classoid = 0 AND oid >= 12000 AND NOT rolsuper;

CREATE TEMPORARY VIEW heir AS SELECT id FROM labelled WHERE label = 'silt heir' LIMIT 1;

-- The heir comes last, so that the others can join it.
CREATE TEMPORARY VIEW demoted AS
SELECT id FROM labelled WHERE label = 'silt demoted' ORDER BY id IN (TABLE heir), id;
