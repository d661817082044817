-- The enums with a row that the snapshot sees, and that a committed transaction has replaced since.
-- That shows even a renaming that was undone. A type that was dropped has given no value.
SELECT enumtypid::regtype::text AS name
FROM pg_enum, CAST(pg_snapshot_xmax(pg_current_snapshot())::text AS int8) present
WHERE CASE WHEN xmax::text <> '0' AND pg_type_is_visible(enumtypid) IS NOT NULL THEN
    pg_xact_status((present + (xmax::text::int8 - present)::bit(32)::int)::text::xid8) = 'committed' END
LIMIT 1
