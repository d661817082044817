# A branch's log kept passwords, and showed an operator's statement to the tenant

**Found by** a model's outside tests of access and of known limits.

**The faults.** The password of a failed `CREATE ROLE` was in `silt logs` and in object storage. In a deadlock with `admin`, the tenant's token read that session's statement.

**The cause.** The log was saved as Postgres wrote it. The backend that finds a deadlock logs all its statements, on its own pipe.

**The fix.** A controller redacts each log before it saves or shows it, which covers hosts of 0.2 too. It withholds the rest of a message from where a password begins, and what
that statement's syntax error quotes. It does not look for the password's end: the statement may not parse, or be quoted in another. A deadlock's statements are for operators only.
A log that 0.2 saved is rewritten when it is next read. A host's own debug log no longer has clients' messages.

To log no statements was not chosen, since they explain failed runs.

**The cost.** What follows a password in the same message is lost. A tenant sees only the failed one of its own statements in a deadlock. A secret that nothing marks as one stays.

**Tests.** `security::logs`, and those of `server_logs::redaction`.

## Assignments and JSON

A model's outside test of the clients found `password := '…'`, `password text := '…'` and the details of errors in JSON in the log, since they matched no pattern.

The pattern now takes assignments and declarations, and a JSON key whose value has no quotes or escaped ones. What an error quotes of JSON is always withheld:
Postgres cuts that excerpt to 50 bytes, which can drop the key, and with a bound parameter no other line shows it. The client still gets the whole error, and the log keeps the
statement and the stack. A saved log is rewritten when it is next read.

**Tests.** `a_password_is_withheld_however_it_is_written` and `an_error_in_json_quotes_none_of_it`.

## Collations, a missing colon and initializers

Another such test found three forms that the log kept: `password text COLLATE "C" := '…'`, `'{"password" "…"}'::json`, and the context
`SQL expression "'…' || 1/0"` of a password's initializer that fails. They matched no pattern.

The pattern now takes a collation and array bounds in a declaration, and a JSON key that no colon follows. Postgres's context does not name an initializer's variable, so
an initializer with any literal is withheld, and so is every quoted expression of a statement that has a password. The log then loses that error's stack, which the client still gets.

**Tests.** `an_expression_that_may_be_a_password_is_withheld`, and further forms in the tests above.

## An initializer that does not parse, and other broken JSON

A tester found that a stored function's `password text := absent('…')` was logged as `QUERY:`, one message before the context that calls it an initializer.
The statement also kept `{"password", "…"}`, `{"password" …}` and `{password: …}`, while the pattern for a missing colon cut off `select "id", "password" "alias"`.

Such a query is now withheld as the context is. And in a literal that begins with `{` or `[`, all is withheld after the word `password`, whatever follows it. That includes a path such as `'{user,password}'`.

**Left open.** An error's own message can quote a value, as `invalid input syntax for type integer: "…"` does.

**Tests.** Further forms in the tests above.
