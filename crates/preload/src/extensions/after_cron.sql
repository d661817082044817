DO $silt$
DECLARE
    path pg_catalog.text := pg_catalog.current_setting('search_path');
    routine pg_catalog.regprocedure;
BEGIN
    PERFORM pg_catalog.set_config('search_path', 'pg_catalog, pg_temp', true);

    -- pg_cron writes every role's jobs as its own owner, who must therefore be a superuser.
    UPDATE pg_extension SET extowner = 10 WHERE extname = 'pg_cron';
    DELETE FROM pg_shdepend USING pg_extension AS own, pg_database AS db
    WHERE extname = 'pg_cron' AND datname = current_database()
        AND (dbid, classid, objid, deptype) = (db.oid, own.tableoid, own.oid, 'o');

    -- It does so with unqualified operators. The host sees to the search path of its scheduler.
    FOR routine IN SELECT oid FROM pg_proc WHERE pronamespace = 'cron'::regnamespace LOOP
        EXECUTE format('ALTER FUNCTION %s SET search_path = pg_catalog, pg_temp', routine);
    END LOOP;

    PERFORM set_config('search_path', path, true);
END $silt$;
