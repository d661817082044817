-- Each exclusion constraint of a partitioned table, with those that it gives to the partitions.
SELECT top.oid::int8, array_agg(part.oid::int8) AS parts, json_agg(ARRAY[nspname, part.conname]) AS indexes,
    -- In two rounds, since one may have been given the name that another needs.
    format('DO %L;', format(
        'DECLARE it record; BEGIN FOR it IN
            SELECT indexrelid AS id, CASE round WHEN 1 THEN ''silt_part_'' || indexrelid ELSE name END AS name
            FROM (VALUES %s) wanted(partition, name), (VALUES (1), (2)) rounds(round),
                pg_catalog.pg_partition_tree(%L) JOIN pg_catalog.pg_index ON indexrelid = relid
            WHERE indrelid = partition::pg_catalog.regclass ORDER BY round
        LOOP EXECUTE pg_catalog.format(''ALTER INDEX %%s RENAME TO %%I'', it.id::pg_catalog.regclass, it.name);
        END LOOP; END',
        string_agg(format('(%L, %L)', part.conrelid::regclass, part.conname), ', '), top.conindid::regclass))
    -- Each has been built with the topmost one's storage parameters.
    || string_agg(concat(
        (SELECT format('ALTER INDEX %s RESET (%s);', own.oid::regclass, string_agg(quote_ident(option_name), ', '))
            FROM pg_class, pg_options_to_table(reloptions)
            WHERE oid = top.conindid AND own.relkind = 'i' HAVING count(*) > 0),
        (SELECT format('ALTER INDEX %s SET (%s);', own.oid::regclass,
                string_agg(format('%I = %L', option_name, option_value), ', '))
            FROM pg_options_to_table(own.reloptions) WHERE own.relkind = 'i' HAVING count(*) > 0),
        (SELECT format('ALTER TABLE ONLY %s CLUSTER ON %I;', indrelid::regclass, own.relname)
            FROM pg_index WHERE indexrelid = own.oid AND indisclustered)), '') AS finish
FROM pg_constraint part
JOIN pg_class own ON own.oid = part.conindid
JOIN pg_namespace n ON n.oid = part.connamespace
JOIN pg_constraint top ON top.conindid = pg_partition_root(part.conindid) AND top.contype = 'x'
JOIN pg_index ON indexrelid = top.conindid AND indisvalid
WHERE part.contype = 'x' AND part.conparentid <> 0
    AND part.conrelid NOT IN (SELECT inhrelid FROM pg_inherits WHERE inhdetachpending)
GROUP BY top.oid, top.conindid
