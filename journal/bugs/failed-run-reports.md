# A failed run's report lost its error, and could not be interrupted

A review found these by reading, and then showed them with tests.

- Postgres logs a statement after its error. The report kept the last 30 lines, so a failed migration showed only the end of
  its SQL. One of over 256 KiB pushed the error out of the log itself. Larger bounds would only move the fault, so each message
  now has its own: 64 KiB in the log, and four lines in the report.
- Signal handlers outlast their listener. Once the command had ended, Ctrl-C and SIGTERM did nothing, while the report waited
  for a frozen host. One listener now covers the command and all that follows.
- A line was split every 2,048 bytes, even inside a character, which both halves then lost.

By hand, on Postgres 15, the report also listed one of its own statements among the command's slowest.
