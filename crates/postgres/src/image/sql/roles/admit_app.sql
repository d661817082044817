-- The tenant's URLs log in as `app`, even if the source's role of that name could not.
DO $$
BEGIN
    IF NOT has_database_privilege('app', current_database(), 'connect') THEN
        EXECUTE format('GRANT CONNECT ON DATABASE %I TO app', current_database());
    END IF;
END $$;
