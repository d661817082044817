"""With a renewed --from token, the Action fails for every open pull request.

Steps: run `reset` with a token for `masked`. Reset `masked`, and make a new token, as access.md says. Run `reset`
again.
Expected: a fresh fork. Got: "can use only the forks that it made", also from `create` and `delete`, until the fork
expires.
Cause: the fork keeps the old token in `made_by`, and branch.sh knows only one name for it.
Control: the tokens have no --from.
"""

from lib.access import *

c = Cluster()
c.tenant("shop")
c.fork("shop/masked")
script = (
    os.path.realpath(os.path.dirname(os.path.abspath(__file__)) + "/lib")
    + "/../../../integrations/github-action/branch.sh"
)


def push():
    secret = token(c, "shop", "--forks-only", *([] if CONTROL else ["--from", "masked"]))
    env = dict(
        ACTION="reset",
        TENANT="shop",
        BRANCH="pr-1",
        FROM="masked",
        TTL_SECONDS="1209600",
        GITHUB_OUTPUT=c.dir + "/output",
    )
    env.update(PATH=os.environ["PATH"], SILT_URL="http://" + c.base, SILT_TOKEN=secret)
    return subprocess.run([script], env=env, capture_output=True, text=True)


assert push().returncode == 0
c.do("shop/masked", "reset")
second = push()
verdict(second.returncode, second.stdout.strip())
