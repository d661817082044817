-- Stores the settings in `wanted` for all roles, and notes why where Postgres refuses one. What the
-- source has stored for all roles outranked its server's configuration, so that stays.
DO $$
DECLARE
    next record;
    value text;
BEGIN
    SET LOCAL exit_on_error = off;
    FOR next IN
        SELECT name, digits FROM wanted WHERE name NOT IN (
            SELECT lower(split_part(unnest(setconfig), '=', 1)) FROM pg_db_role_setting
            WHERE (setdatabase, setrole) = (0, 0))
    LOOP
        BEGIN
            value := convert_from(decode(next.digits, 'hex'), getdatabaseencoding());
            IF next.name = 'search_path' THEN
                -- `SET` would take the whole list for one schema. No name is looked up under this path.
                PERFORM set_config('search_path', value, true);
                ALTER ROLE ALL SET search_path FROM CURRENT;
                SET LOCAL search_path = pg_catalog;
            ELSE
                EXECUTE format('ALTER ROLE ALL SET "%s" = %L', replace(next.name, '.', '"."'), value);
            END IF;
        EXCEPTION WHEN OTHERS THEN
            UPDATE wanted SET why = SQLERRM WHERE name = next.name;
        END;
    END LOOP;
END $$;
