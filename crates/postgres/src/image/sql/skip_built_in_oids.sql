-- In a source that has never made anything, single-user mode would give out built-in OIDs.
BEGIN;

DO $$ BEGIN WHILE lo_create(0) < 16384 LOOP END LOOP; END $$;

ROLLBACK;
