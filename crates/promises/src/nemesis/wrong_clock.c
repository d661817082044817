/* Stands in for `postgres`, and runs the real one under libfaketime. A host gives Postgres an
 * environment of its own. This is linked statically, so that Silt's library is not loaded here.
 * PROGRAMS is the real one's directory, as the sandbox shows it. */
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int count, char **words) {
    char preload[4096];
    snprintf(preload, sizeof preload, "%s %s", getenv("LD_PRELOAD") ?: "", LIBRARY);
    setenv("LD_PRELOAD", preload, 1);
    setenv("FAKETIME", OFFSET, 1);
    setenv("FAKETIME_DONT_FAKE_MONOTONIC", "1", 1);
    setenv("FAKETIME_DISABLE_SHM", "1", 1);
    setenv("NO_FAKE_STAT", "1", 1);
    setenv("LD_ORIGIN_PATH", PROGRAMS, 1);
    words[0] = PROGRAMS "/postgres";
    return execv(words[0], words);
}
