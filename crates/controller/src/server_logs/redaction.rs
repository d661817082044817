//! Takes passwords out of a Postgres log, and other sessions' statements out of a tenant's view of it.

use std::collections::HashMap;
use std::sync::LazyLock;

use regex::Regex;
use silt_wire::protocol::compute::{ServerLog, ServerLogLine};

const WITHHELD: &str = " (the rest is withheld)";

fn pattern(text: &str) -> Regex {
    Regex::new(text).expect("a fixed pattern")
}

static SEVERITY: LazyLock<Regex> = LazyLock::new(|| pattern("^[A-Z]+:  "));
/// The one group that matches ends before the password. A statement that failed need not parse, and
/// may be quoted inside another, so nothing tells where the password ends.
static PASSWORD: LazyLock<Regex> = LazyLock::new(|| {
    pattern(
        r#"(?isx)
          (password"?) (?: \s | /\*.*?\*/ | --[^\n]*\n )* (?: (?:e|n|u&|\\)?' | \$\D | % )
        | (password"?)
          # A declaration has a type before its value.
          (?: (?:\s+constant)? \s+[\w.%"]+ (?:\s+varying)? (?:\s*\(\d+\))? (?:\s*\[\d*\])*
              (?:\s+collate\s*[\w."-]+)? (?:\s+not\s+null)? )?
          \s* (?: :?=\s*(?:[^\s$]|\$\D) | \bdefault\s*(?:e?'|\$\D) )
        | (password"?) \s* :\s*\\?"
        | (password\\*") \s* :\s*[^\s:]
          # JSON that does not parse, so anything may follow the key.
        | ['$] \s* [{\[] (?: [^'] | '' )*? (password (?: \\*" | \b ))
        | (\b (?:create|alter) \s+ (?:role|user|group) \s+ [^\s;']+ [^;']*? \s pas+w[a-z]*) \b
        | (://[^\s/:]*:) [^\s@]* @"#,
    )
});
/// A syntax error quotes a piece of its statement.
static QUOTATION: LazyLock<Regex> = LazyLock::new(|| pattern("( at or near) "));
/// An error in JSON quotes a piece of it, which may be a password without its key.
static JSON_QUOTATION: LazyLock<Regex> = LazyLock::new(|| {
    pattern(r"^(DETAIL:  Token|DETAIL:  Expected .*?, but found|CONTEXT:  JSON data, line \d+:) ")
});
/// An error in PL/pgSQL quotes the expression that failed.
static EXPRESSION: LazyLock<Regex> =
    LazyLock::new(|| pattern(r"(?s)^(CONTEXT:.*?SQL expression|QUERY:) "));
/// It does not name the variable of an initializer, so any literal there may be a password.
static EXPRESSION_WITH_LITERAL: LazyLock<Regex> =
    LazyLock::new(|| pattern(r"(?s)^(CONTEXT:.*?SQL expression|QUERY:) .*?['$]"));
static IN_DEADLOCK: LazyLock<Regex> = LazyLock::new(|| pattern(r"^\tProcess \d+:"));

/// A line that begins with a severity, and the lines that continue it.
type Message<'a> = Vec<&'a mut ServerLogLine>;

/// Returns whether any text was removed. A second call removes no more.
pub fn redact(log: &mut ServerLog) -> bool {
    let mut by_process = HashMap::<_, Vec<Message>>::new();
    let mut has_changed = false;
    for line in &mut log.lines {
        let messages = by_process.entry((line.pid, line.is_tenants)).or_default();
        match (SEVERITY.is_match(&line.text), messages.last_mut()) {
            (false, Some(message)) => message.push(line),
            // What would show it to be a secret has been dropped.
            (false, None) if log.dropped > 0 && line.pid.is_some() => {
                line.text.clear();
                (log.dropped, has_changed) = (log.dropped + 1, true);
            }
            _ => messages.push(vec![line]),
        }
    }
    for messages in by_process.values_mut() {
        let (mut is_statement_secret, mut is_in_initializer) = (false, false);
        for message in messages.iter_mut().rev() {
            if message[0].text.starts_with("ERROR:") && std::mem::take(&mut is_statement_secret) {
                has_changed |= withhold_after(&QUOTATION, message) == Some(true);
            }
            // A query is logged just before its context.
            is_in_initializer = is_in_initializer && message[0].text.starts_with("QUERY:")
                || is_context_of_initializer(message);
            if is_statement_secret {
                has_changed |= withhold_after(&EXPRESSION, message) == Some(true);
            } else if is_in_initializer {
                has_changed |= withhold_after(&EXPRESSION_WITH_LITERAL, message) == Some(true);
            }
            let first_break = message.iter().skip(1).position(|it| it.text.starts_with('\t'));
            let first_line = ..first_break.map_or(message.len(), |it| it + 1);
            has_changed |= withhold_after(&JSON_QUOTATION, &mut message[first_line]) == Some(true);
            if let Some(is_new) = withhold_after(&PASSWORD, message) {
                has_changed |= is_new;
                is_statement_secret |= !message[0].text.starts_with("ERROR:");
            }
            // The backend that finds a deadlock logs the statements of all that are in it.
            if message[0].text.starts_with("DETAIL:  Process ") {
                let quoted = message.iter_mut().skip_while(|it| !IN_DEADLOCK.is_match(&it.text));
                quoted.for_each(|line| line.is_tenants = false);
            }
        }
    }
    log.lines.retain(|line| !line.text.is_empty());
    has_changed
}

fn is_context_of_initializer(message: &[&mut ServerLogLine]) -> bool {
    message[0].text.starts_with("CONTEXT:")
        && String::from_iter(message.iter().map(|it| &*it.text))
            .contains("local variable initialization")
}

/// Empties the rest of `message`, and says whether that has changed it. `None` if nothing matches.
fn withhold_after(pattern: &Regex, message: &mut [&mut ServerLogLine]) -> Option<bool> {
    let (mut text, mut starts) = (String::new(), Vec::new());
    for line in message.iter() {
        // Postgres indents after a line break. Other lines were split for their length.
        text.extend(line.text.starts_with('\t').then_some('\n'));
        starts.push(text.len());
        text += &line.text;
    }
    let end = pattern.captures(&text)?.iter().flatten().last()?.end();
    let last_kept = starts.iter().rposition(|&start| start < end)?;
    message[last_kept].text.replace_range(end - starts[last_kept].., WITHHELD);
    message[last_kept + 1..].iter_mut().for_each(|line| line.text.clear());
    Some(text[end..] != *WITHHELD)
}

#[cfg(test)]
mod tests {
    use silt_base::ComputeId;

    use super::*;

    fn redacted(dropped: u64, text: &str) -> String {
        let line = |text: &str| ServerLogLine {
            time: 0,
            pid: Some(1),
            is_tenants: true,
            text: text.into(),
        };
        let lines = text.lines().map(line).collect();
        let mut log = ServerLog { compute: ComputeId(1), started_at: 0, dropped, lines };
        redact(&mut log);
        assert!(!redact(&mut log), "{text}");
        Vec::from_iter(log.lines.into_iter().map(|line| line.text)).join("\n")
    }

    #[test]
    fn a_password_is_withheld_however_it_is_written() {
        for statement in [
            "create role r login PASSWORD 'it''s hunter2' valid until 'x'",
            "create role password_reader password $€$hunter2$€$",
            "alter user r with pasword hunter2",
            "alter role r password \"hunter2\"",
            "create user mapping for r server s options (user 'u', password -- it's\n\t E'hunter2')",
            "create user mapping for r server s options (\"password\" 'hunter2')",
            "do $$ begin execute format('alter %s password %L', 'role r', 'hunter2'); end $$",
            "select dblink('host=h password = hunter2', 'select')",
            "select dblink('postgres://u:hunter2@h/d', 'select')",
            "update users set \"password\" = 'hunter2'",
            "select '{\"password\": \"hunter2\"}'",
            "select log_in(password := 'hunter2')",
            "select log_in(password => 'hunter2')",
            "do $$ declare password text := 'hunter2'; begin end $$",
            "do $$ declare db_password constant character varying (9) not null = 'hunter2'",
            "do $$ declare password users.secret%type default 'hunter2'; begin end $$",
            "do $$ declare password text COLLATE \"C\" := 'hunter2'; begin end $$",
            "do $$ declare password text[] collate pg_catalog.\"en-US\" not null default '{hunter2}'",
            "select '{\"password\": hunter2}'",
            "select '{\"user\": \"u\", \"db_password\" \"hunter2\"}'::json",
            r#"select '{"password", "hunter2"}'::json"#,
            r#"select $$[{"password" hunter2}]$$::json"#,
            r#"select '{"user": {"name": "O''Brien"} "password" "hunter2"}'::json"#,
            "select '{password: hunter2}'::json",
            r#"select '"{\"password\": \"hunter2\"}"'"#,
            "alter server s options (pass\nword 'a\nhunter2')",
        ] {
            let log = redacted(0, &format!("STATEMENT:  {statement}\nLOG:  next"));
            assert!(!log.contains("hunter2") && log.ends_with("withheld)\nLOG:  next"), "{log}");
        }
        assert_eq!(redacted(1, "\t'hunter2'\nLOG:  next"), "LOG:  next");
    }

    #[test]
    fn an_error_in_json_quotes_none_of_it() {
        for quotation in [
            r#"DETAIL:  Token ""hunter2}" is invalid."#,
            r#"DETAIL:  Expected "," or "}", but found ""hunter2""."#,
            r#"CONTEXT:  JSON data, line 1: ...word": "hunter2", "note": "\u0000..."#,
            "CONTEXT:  JSON data, line 1: a line that was split at hun\nter2",
        ] {
            let log = redacted(0, &format!("{quotation}\n\tPL/pgSQL function f()"));
            assert!(
                !log.contains("ter2") && log.ends_with("held)\n\tPL/pgSQL function f()"),
                "{log}"
            );
        }
    }

    #[test]
    fn an_expression_that_may_be_a_password_is_withheld() {
        let context =
            "CONTEXT:  SQL expression \"'hunter2' || 1/0\"\n\tPL/pgSQL function f() line 2";
        let secret = "STATEMENT:  do $$ declare password text := 'hunter2' || 1/0; begin end $$";
        for rest in [
            format!("{context} during statement block local variable initialization"),
            format!("{context} at RETURN\n{secret}"),
            format!("QUERY:  'hunter2' || absent\n{secret}"),
            "QUERY:  absent('hunter2')\nCONTEXT:  PL/pgSQL function f() line 2 during statement \
             block local variable initialization\nSTATEMENT:  select f()"
                .into(),
        ] {
            let log = redacted(0, &format!("ERROR:  it failed\n{rest}"));
            assert!(!log.contains("hunter2") && log.starts_with("ERROR:  it failed\n"), "{log}");
        }
        let plain = format!("ERROR:  it failed\n{context} at RETURN\nSTATEMENT:  select f()");
        assert_eq!(redacted(0, &plain), plain);
        let earlier = "ERROR:  it failed\nQUERY:  absent('x')\nERROR:  so did this\nQUERY:  absent\n\
            CONTEXT:  PL/pgSQL function f() line 2 during statement block local variable initialization";
        assert_eq!(redacted(0, earlier), earlier);
    }

    #[test]
    fn the_word_alone_withholds_nothing() {
        let log = "ERROR:  column \"password\" does not exist\n\
            STATEMENT:  select password, 'http://h:80/' from users where password = $1\n\
            STATEMENT:  select \"password\"::text, password from users where id = 1\n\
            STATEMENT:  select \"id\", \"password\", \"name\" from users\n\
            STATEMENT:  select \"id\", \"password\" \"alias\" from users\n\
            STATEMENT:  select '{a}', '{\"passwords\": 2}', password from users\n\
            STATEMENT:  create table users (password text not null, age int default '1')\n\
            STATEMENT:  select log_in(password := $1, remember := true)\n\
            FATAL:  password authentication failed for user \"r\"";
        assert_eq!(redacted(0, log), log);
    }
}
