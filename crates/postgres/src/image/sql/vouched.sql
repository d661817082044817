-- Applies the table `genuine`, which holds the traits of a new cluster.
ANALYZE genuine, functions;

CREATE TEMPORARY TABLE vouched AS SELECT catalog, id FROM traits WHERE trait IN (TABLE genuine);

ANALYZE vouched;
