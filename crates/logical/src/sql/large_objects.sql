SELECT oid::int8, concat(
    CASE WHEN lomowner IS DISTINCT FROM to_regrole('admin')
        THEN format('ALTER LARGE OBJECT %s OWNER TO %s;', oid, lomowner::regrole) END,
    (SELECT string_agg(format('GRANT %s ON LARGE OBJECT %s TO %s;', privilege_type, oid,
        CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END), '')
    FROM aclexplode(lomacl))) AS handover
FROM pg_largeobject_metadata
