"""Outside a pull request, two runs of the Action with the branch `pr${{ github.event.number }}` share one branch.

Control: a hyphen stands before the expression, so the Action refuses it.
"""

from lib.branches import *

ACTION = os.path.join(os.path.dirname(__file__), "../../integrations/github-action/branch.sh")
c = Small("--pageservers", 1)
c.tenant("t")


def url_of_run(number):
    output = f"{c.dir}/output-{number}"
    inputs = dict(ACTION="create", TENANT="t", FROM="", TTL_SECONDS="600", BRANCH="pr-" if CONTROL else "pr")
    event = dict(GITHUB_OUTPUT=output, GITHUB_RUN_ID=str(number), GITHUB_REF_NAME="trunk")
    variables = dict(PATH=os.environ["PATH"], SILT_URL="http://" + c.base, SILT_TOKEN=c.token, **inputs, **event)
    done = subprocess.run(["bash", ACTION], env=variables, capture_output=True, text=True)
    if done.returncode:
        "nothing after a separator" in done.stdout or unreached(done.stdout + done.stderr)
        verdict(False, "")
    return dict(line.strip().split("=", 1) for line in open(output))["database-url"]


sql(url_of_run(1), "create table migrated ()")
verdict(sql(url_of_run(2), "select to_regclass('migrated')") != [(None,)], "the second run sees the first one's table")
