//! A pull request's code stays inside its fork, and nobody can lock the others out.

mod expired_roles;
mod hoarding;
mod hostile_imports;
mod imported_files;
mod imports;
mod lockouts;
mod logs;
mod masking_key;
mod remnants;
mod sandbox;
mod sanitized_past;
mod secrets;
mod superusers;
