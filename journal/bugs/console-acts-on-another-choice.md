# The console gave or forked something other than it showed

**Found by** a model's outside test of the console in a browser.

**Showed** in three ways. A slow reply to "Copy URL" put `main`'s writable URL under a fork's moment, and called it read-only. The head's URL stayed
when a moment was typed. And after a fork the chart still marked the parent, while the next fork was made of the child.

**Cause.** The choice lived in three places, the chart, a variable and a text field, and was read again after each wait.

**Fix.** One object holds it. Each change replaces that, moves the mark and clears the URL, and a reply to an earlier one is dropped. The notice names the branch.

Three small faults went with it, and have no test: a copy over plain HTTP threw an error, a double click on "More" listed tenants twice,
and the sign-in asked for tokens that it refuses.

**Test.** `tools/console.py`.
