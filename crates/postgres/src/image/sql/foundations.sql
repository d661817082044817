-- Prints what a query is parsed, planned and run by. A row that begins with a fixed OID must be as in
-- a new cluster. Only the last two statements call anything, and the others vouch for what they call.
--
-- `COPY` refuses a view, and `tableoid` tells another table from `pg_class`, which then names the
-- rest. No row can pass for another catalog's: it has another length, or ends in another name.
COPY pg_catalog.pg_class (oid) TO STDOUT;

COPY (SELECT oid, tableoid, relname, relnamespace, relkind, relhasrules, relhastriggers,
    relhassubclass, relrowsecurity, relam, 'class' FROM ONLY pg_catalog.pg_class) TO STDOUT;

COPY pg_catalog.pg_extension (extname, extversion) TO STDOUT;

COPY pg_catalog.pg_cast (oid, castsource, casttarget, castfunc) TO STDOUT;

COPY (SELECT attrelid, attnum, attname, atttypid, 'attribute' FROM pg_catalog.pg_attribute) TO STDOUT;

COPY (SELECT indexrelid, indrelid, indkey, indclass, 'index' FROM pg_catalog.pg_index) TO STDOUT;

COPY (SELECT oid, typname, typnamespace, typlen, typbyval, typtype, typelem, typbasetype,
    typinput::pg_catalog.oid, typoutput::pg_catalog.oid, typreceive::pg_catalog.oid,
    typsend::pg_catalog.oid, typmodin::pg_catalog.oid, typmodout::pg_catalog.oid,
    typanalyze::pg_catalog.oid, typsubscript::pg_catalog.oid, 'type' FROM pg_catalog.pg_type) TO STDOUT;

COPY (SELECT oid, oprname, oprnamespace, oprleft, oprright, oprresult, oprnegate,
    oprcode::pg_catalog.oid, oprrest::pg_catalog.oid, oprjoin::pg_catalog.oid, 'operator'
    FROM pg_catalog.pg_operator) TO STDOUT;

COPY (SELECT oid, proname, pronamespace, prolang, prokind, proisstrict, proargtypes, prorettype, prosrc,
    prosqlbody, proargdefaults, proconfig, prosupport::pg_catalog.oid, 'function'
    FROM pg_catalog.pg_proc) TO STDOUT;

COPY (SELECT aggfnoid::pg_catalog.oid, aggtranstype, aggsortop, aggtransfn::pg_catalog.oid,
    aggfinalfn::pg_catalog.oid, aggcombinefn::pg_catalog.oid, aggserialfn::pg_catalog.oid,
    aggdeserialfn::pg_catalog.oid, aggmtransfn::pg_catalog.oid, aggminvtransfn::pg_catalog.oid,
    aggmfinalfn::pg_catalog.oid, 'aggregate' FROM pg_catalog.pg_aggregate) TO STDOUT;

COPY (SELECT oid, amname, amhandler::pg_catalog.oid, 'method' FROM pg_catalog.pg_am) TO STDOUT;

COPY (SELECT oid, opcname, opcmethod, opcfamily, opcintype, opcdefault, 'operator class'
    FROM pg_catalog.pg_opclass) TO STDOUT;

COPY (SELECT oid, amopfamily, amoplefttype, amoprighttype, amopstrategy, amopopr, amopmethod,
    'family operator' FROM pg_catalog.pg_amop) TO STDOUT;

COPY (SELECT oid, lanname, lanispl, lanplcallfoid, laninline, lanvalidator, 'language'
    FROM pg_catalog.pg_language) TO STDOUT;

-- Release 15.5 removed `btequalimage` (5051) from one family, which renumbered these rows.
COPY (SELECT amprocfamily, amproclefttype, amprocrighttype, amprocnum, amproc::pg_catalog.oid,
    'family function' FROM pg_catalog.pg_amproc
    WHERE amproc::pg_catalog.oid OPERATOR(pg_catalog.<>) '5051'::pg_catalog.oid
        AND amproclefttype OPERATOR(pg_catalog.<) '12000'::pg_catalog.oid
        AND amprocrighttype OPERATOR(pg_catalog.<) '12000'::pg_catalog.oid) TO STDOUT;

-- It runs every `DO` of the other scripts, and has no fixed OID.
COPY (SELECT 0, lanname, prosrc, probin, prolang, proconfig, 'inline handler'
    FROM pg_catalog.pg_language JOIN pg_catalog.pg_proc ON pg_proc.oid OPERATOR(pg_catalog.=) laninline
    WHERE lanname OPERATOR(pg_catalog.=) 'plpgsql'::pg_catalog.name) TO STDOUT;
