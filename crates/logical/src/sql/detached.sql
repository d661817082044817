-- A partition that is being detached is copied as if that had ended, so it gets its table's foreign keys as its own.
SELECT 'foreign_keys' AS phase, true AS is_essential, format('fk constraint %I on %s', k.conname, k.conrelid::regclass) AS what,
    format('ALTER TABLE %s ADD CONSTRAINT %I %s', k.conrelid::regclass, k.conname, pg_get_constraintdef(k.oid)) AS sql
FROM pg_inherits
JOIN pg_constraint k ON k.conrelid = inhrelid
JOIN pg_constraint parent ON parent.oid = k.conparentid AND parent.conrelid = inhparent
WHERE inhdetachpending AND k.contype = 'f'
