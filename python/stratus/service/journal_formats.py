"""The tables of the service's journal, in each format that a release has written."""

_FIRST_TABLES = """
create table if not exists simulation (name text not null, id integer not null);
create table if not exists cycles (
    first integer not null,
    until integer primary key,
    date_s integer not null,
    is_closed integer not null,
    -- The digest and inputs of the analysis that others were last told of.
    digest text,
    inputs text,
    -- Whether the commit has yet to be compared with that analysis, and published if it differs.
    is_due integer not null default 1
);
create index if not exists due_cycles on cycles (until) where is_due;
create table if not exists batches (id text primary key, first integer, sequence integer);
create index if not exists batches_by_first on batches (first);
create index if not exists batches_by_sequence on batches (sequence);
"""
_TO_FORMAT_1 = """
alter table simulation rename to old_simulation;
-- The journal has every batch whose sequence is below `recorded`.
create table simulation (name text not null, identity text not null, recorded integer not null);
insert into simulation select name, id || '-0000000000000000', 0 from old_simulation;
drop table old_simulation;
create table set_aside (id text primary key, iteration integer not null);
create table files (
    name text primary key, copy text, hash text, origin text, date_s real, first integer,
    rewind_count integer, invalid text, csv text
);
create index files_by_origin on files (origin);
create index files_by_first on files (first);
create index copied_files on files (copy) where copy is not null;
create table forecasts (id text primary key, first integer, date_s integer, start_digest text);
create index forecasts_by_first on forecasts (first);
insert into forecasts select 'forecast/' || cycles.first, cycles.first, cycles.date_s, last.digest
    from cycles left join cycles as last on last.until = cycles.first - 1
    where not cycles.is_closed or 'forecast/' || cycles.first in (select id from batches);
"""
_TO_FORMAT_3 = """
alter table forecasts add column hash text;
alter table forecasts add column is_evicted integer not null default 0;
alter table forecasts add column suspected_at integer;
alter table simulation add column rewind_count integer not null default 0;
alter table files add column has_moved integer not null default 0;
"""
_TO_FORMAT_4 = """
alter table simulation add column is_just_upgraded integer not null default 0;
-- While `keep-analyses` exists, the analyses up to this commit are not replaced by others.
alter table simulation add column guarded_through integer not null default 0;
-- The journal has all that was set aside before this commit.
alter table simulation add column set_aside_through integer not null default 0;
alter table files add column radar text not null default 'null';
update simulation set is_just_upgraded = 1;
"""
_TO_FORMAT_5 = """
-- The simulations that the journal has described before, whose forks have replaced them.
create table if not exists former (name text not null, identity text not null);
-- The iterations whose failure the service has cleared.
create table if not exists retried (iteration integer primary key);
update simulation set is_just_upgraded = 1;
"""
#: The script that brings a journal from each format to the next. `user_version` has its format.
MIGRATIONS = [
    _FIRST_TABLES + _TO_FORMAT_1,
    "alter table simulation add column origin text;",
    _TO_FORMAT_3,
    _TO_FORMAT_4,
    _TO_FORMAT_5,
]
