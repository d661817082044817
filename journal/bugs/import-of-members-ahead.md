# A stray file of multixact members made an import claim four billion

**Seen.** Found by reading. With a file just ahead of the next member, the image claimed over four billion members, and an
export writes zeros for those that it lacks.

**Cause.** The numbers wrap, and the file furthest behind the next member was taken for the oldest.

**Fix.** Beyond half of the circle, a file counts only if the oldest multixact reaches it.

**Test.** `a_file_of_members_ahead_of_the_next_one_is_not_taken_for_the_oldest`, with the planted bug `import_takes_members_ahead`.

**Cost.** None.
