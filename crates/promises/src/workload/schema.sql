-- A lane is a chain of writes. Its other rows are a function of that chain, which the checker
-- computes too, so one page from the wrong moment makes an audit disagree with its own tip.
create table lanes (lane int primary key, tip bigint not null, depth bigint not null);
create table cells (lane int, slot int, value bigint not null, filler text, primary key (lane, slot));
create table entries (
    lane int, depth bigint, id bigint not null unique, padding text, digest text,
    primary key (lane, depth)
);

insert into lanes select lane, 0, 0 from generate_series(0, :lanes - 1) lane;
insert into cells
select lane, slot, 0, repeat('.', 150) from lanes, generate_series(0, :slots - 1) slot;

-- Returns the block that now holds the lane's row.
create function advance(which int, parent bigint, write bigint, size int) returns int as $$
declare
    reached bigint;
    block int;
    noise text := (select string_agg(md5((write # n)::text), '') from generate_series(1, size) n);
begin
    update lanes set tip = write, depth = depth + 1 where lane = which and tip = parent
    returning depth, (ctid::text::point)[0] into strict reached, block;
    update cells set value = value + write % 1000 where lane = which and slot = write % :slots;
    insert into entries values (which, reached, write, noise, md5(noise));
    delete from entries where lane = which and depth = reached - :kept;
    return block;
end $$ language plpgsql;

create view audit as
select lane, tip, depth, c.count, c.sum, coalesce(e.sum, 0) as by_scan,
    (select coalesce(sum((select id % 1000000007 from entries where lane = l.lane and depth = d)), 0)
     from generate_series(l.depth - :kept + 1, l.depth) d) as by_index,
    coalesce(e.bad, 0) as bad
from lanes l
left join (
    select lane, count(*), sum(value * (slot + 1)) from cells
    where filler = repeat('.', 150) group by lane
) c using (lane)
left join (
    select lane, sum(id % 1000000007), count(*) filter (where md5(padding) <> digest) as bad
    from entries group by lane
) e using (lane)
order by lane;

-- Migrations load, rewrite and index this table. Its rows are a function of the chain of one lane.
create table stock (batch bigint, item int, value bigint, label text);
create function label(batch bigint, item int) returns text
immutable parallel safe return lpad((batch # item)::text, 120, item::text || '-');
insert into stock select 0, item, item, label(0, item) from generate_series(1, :stocked) item;
create index by_value on stock (value);

-- The planner would not choose an index to read all rows.
create function stock_by_index(out items bigint, out total numeric) stable
set enable_seqscan = off set enable_bitmapscan = off set jit = off
as 'select count(*), sum(value) from stock where value > 0' language sql;

create function stock_by_scan(out items bigint, out total numeric) stable
as 'select count(*), sum(value) filter (where label = label(batch, item)) from stock' language sql;
