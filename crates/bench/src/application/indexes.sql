create index on pull_requests (repository_id, id);
create index on pull_requests (author_id);
create index on pull_requests using gin (labels);
create index on comments (pull_request_id, id);
create index on comments using gin (anchor jsonb_path_ops);
create index on check_runs (pull_request_id);

alter table repositories add foreign key (owner_id) references users;
alter table pull_requests
    add foreign key (repository_id) references repositories,
    add foreign key (author_id) references users;
alter table comments
    add foreign key (pull_request_id) references pull_requests,
    add foreign key (author_id) references users;
alter table check_runs add foreign key (pull_request_id) references pull_requests;
