-- What is set for the database and for roles. `FROM CURRENT` takes a value as it was stored, so a
-- list such as `search_path` needs no quoting of its own.
SELECT 'settings' AS phase, format('the setting %s of %s', name, lower(holder)) AS what,
    CASE name
        WHEN 'role' THEN format('ALTER %s SET role = %L', holder, value)
        ELSE format('SELECT pg_catalog.set_config(%L, %L, true); ALTER %s SET %1$I FROM CURRENT', name, value, holder)
    END AS sql,
    setrole = 0 AND lower(name) IN ('timezone', 'default_text_search_config') AS is_essential
FROM pg_db_role_setting, unnest(setconfig) setting, split_part(setting, '=', 1) name,
    substr(setting, length(name) + 2) value,
    concat(CASE
        WHEN setrole = 0 THEN 'DATABASE app'
        WHEN setdatabase = 0 THEN format('ROLE %s', setrole::regrole)
        ELSE format('ROLE %s IN DATABASE app', setrole::regrole) END) holder
WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
ORDER BY setdatabase, setrole
