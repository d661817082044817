SELECT oid::int8, concat(
    format('COMMENT ON LARGE OBJECT %s IS %L;', oid, obj_description(oid, 'pg_largeobject')),
    format('ALTER LARGE OBJECT %s OWNER TO %s; REVOKE ALL ON LARGE OBJECT %1$s FROM %2$s;', oid, lomowner::regrole),
    (SELECT string_agg(format('SET LOCAL ROLE %s; GRANT %s ON LARGE OBJECT %s TO %s %s;',
        grantor::regrole, privilege, oid,
        CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END,
        CASE WHEN is_grantable THEN 'WITH GRANT OPTION' END), '' ORDER BY place)
    FROM aclexplode(nullif(coalesce(lomacl, acldefault('L', lomowner)), '{}'))
        WITH ORDINALITY it(grantor, grantee, privilege, is_grantable, place))) AS handover
FROM pg_largeobject_metadata
