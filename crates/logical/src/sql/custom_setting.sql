-- The value of a custom setting, unless it has none, or its library keeps it for superusers.
SELECT value, EXISTS (
    SELECT FROM pg_db_role_setting, unnest(setconfig) setting
    WHERE setrole = (SELECT oid FROM pg_roles WHERE rolname = session_user)
        AND lower(split_part(setting, '=', 1)) = :name) AS is_hidden
FROM current_setting(:name, true) value
WHERE value <> '' AND NOT EXISTS (
    SELECT FROM pg_settings WHERE lower(name) = :name
        AND (source = 'default' OR context <> 'user' AND name <> 'plpgsql.variable_conflict'))
