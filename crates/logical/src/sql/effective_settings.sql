-- The settings that change values, as the database has them, or else as this session began with them.
WITH stored AS (
    SELECT lower(name) AS name, substr(setting, length(name) + 2) AS value, setdatabase
    FROM pg_db_role_setting, unnest(setconfig) setting, split_part(setting, '=', 1) name
    WHERE setrole = 0 AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
),
of_database AS (SELECT DISTINCT ON (name) * FROM stored ORDER BY name, setdatabase DESC),
of_session AS (
    SELECT lower(name) AS name, reset_val AS value
    FROM pg_settings WHERE lower(name) = ANY (':names')
)
SELECT name, coalesce(of_database.value, of_session.value) AS value, setdatabase IS NOT NULL AS is_stored,
    coalesce(setdatabase, 0) = 0 AS is_of_server
FROM of_session FULL JOIN of_database USING (name)
WHERE of_session.value IS NOT NULL OR name LIKE '%.%'
ORDER BY name
