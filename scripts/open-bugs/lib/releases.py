"""Clusters that an earlier release filled, from crates/silt/tests/releases."""

from lib.faults import *

RELEASES = os.path.join(os.path.dirname(__file__), "../../../crates/silt/tests/releases")
FIRST_RELEASE = "e8872cd"


def upgraded(release, before=None):
    """Today's program on that release's directory, and what the release answered. Needs `own_network`."""
    assert "IN_OWN_NETWORK" in os.environ, "every copy of a recording has the same ports"

    def unpack(c):
        subprocess.run(["tar", "-xf", f"{RELEASES}/{release}.tar.xz", "--no-same-owner", "-C", c.dir], check=True)
        if before:
            before(c)

    c = Small(before=unpack)
    until(lambda: "upgrade is not finished" not in c.cli("status"), 120) or unreached("the upgrade does not finish")
    return c, json.load(open(c.dir + "/answers.json"))
