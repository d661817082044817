# A reset kept the old deadline

The GitHub Action resets a pull request's branch at each push. The branch expired on day 14 all the same, and the next push got another password.

The deadline is now renewed in the transaction that moves the name. An expiry finishes a change that is under way before it judges, so a
reset that has begun is never overtaken. Renewing in the Action alone would have left every other caller with the fault.

- A restore renews too, and the state that it keeps gets a whole time to live. It had inherited what was left, which could be seconds.
- An undelete and a protection lift the deadline but leave its length in the row. Only a branch that has a deadline is renewed.
- Early releases did not record the length. It is taken as the time from creation to the deadline, which errs on the long side, and is recorded so that it does not grow.
- The Action's `create` does not reset, so it sets the time to live itself. At first it always did, and so gave 14 days to a branch that someone
  had set to live for longer or for good. It now only puts off a deadline that exists.
