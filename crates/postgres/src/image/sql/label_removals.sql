-- Whatever harmful is listed in `removed` leaves a label in the same transaction. The label outlives
-- a run that is cut short, and is copied by forks. It is on no object, so nothing drops it.
CREATE FUNCTION pg_temp.label_removal() RETURNS boolean LANGUAGE sql AS $$
    INSERT INTO pg_shseclabel SELECT 0, 0, 'silt removal', ''
    WHERE NOT EXISTS (SELECT FROM pg_shseclabel WHERE provider = 'silt removal');
    SELECT true $$;

-- A trigger would need PL/pgSQL's validator and call handler, for which nothing has vouched yet.
ALTER TABLE removed ADD CHECK (CASE WHEN is_harmless THEN true ELSE pg_temp.label_removal() END);
