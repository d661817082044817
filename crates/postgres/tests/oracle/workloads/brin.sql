CREATE TABLE events (id int, note text COLLATE "C") WITH (autovacuum_enabled = off, fillfactor = 10);
CREATE INDEX ON events USING brin (note) WITH (pages_per_range = 1);

-- So many ranges that the map needs a second page, and moves summaries out of its way.
INSERT INTO events SELECT i, 'm' || repeat(' ', 20) FROM generate_series(1, 700) i;
SELECT brin_summarize_new_values('events_note_idx');
ALTER TABLE events ADD filler char(500) DEFAULT '';
INSERT INTO events SELECT i, 'm' FROM generate_series(1001, 2400) i;
SELECT brin_summarize_new_values('events_note_idx');

-- Summaries grow in place, and then outgrow their pages.
UPDATE events SET note = 'z' || noise(id, 1000) WHERE id % 20 = 0;
SELECT brin_desummarize_range('events_note_idx', block) FROM generate_series(0, 1440, 9) block;
SELECT brin_summarize_range('events_note_idx', 27);
