name: Silt branch
description: Creates, resets or deletes a pull request's own branch of a Silt database.
inputs:
  action:
    description: create (keeps a branch that exists), reset (creates one that does not), or delete
    default: create
  url:
    description: A controller's URL
    required: true
  token:
    description: An API token for the tenant, best a forks-only one
    required: true
  authority:
    description: The cluster's authority.pem, as text, if the runner does not trust it already. Later steps get it in authority-file and NODE_EXTRA_CA_CERTS
    default: ""
  tenant:
    description: The tenant
    required: true
  branch:
    description: The branch. Any text will do, such as feature/login. One that this action did not make is refused. Unless given, it is pr-NUMBER, or outside a pull request run-ID
    default: ${{ github.event.pull_request.number && format('pr-{0}', github.event.pull_request.number) || format('run-{0}', github.run_id) }}
  from:
    description: The branch to fork, by its name in Silt or by the text that this action was given for it, such as feature/login. Unless given, a branch keeps its parent, and a new one is a fork of main
    default: ""
  ttl-seconds:
    description: Delete the branch this long after its last create or reset, even if no workflow does
    default: "1209600"
  driver:
    description: Who will read the URL; libpq, node-postgres, asyncpg, sqlalchemy, sqlalchemy-psycopg, sqlalchemy-asyncpg, jdbc or rails
    default: libpq
  proxy:
    description: If true, database-url leads to a silt proxy on the runner, which halves a statement's round trips and suits every driver. It needs silt on the PATH
    default: "false"
outputs:
  database-url:
    description: The branch's Postgres URL, after create or reset
    value: ${{ steps.branch.outputs.database-url }}
  database-url-direct:
    description: The same without the proxy, for containers and other machines
    value: ${{ steps.branch.outputs.database-url-direct || steps.branch.outputs.database-url }}
  authority-file:
    description: With authority, a file for PGSSLROOTCERT that lasts as long as the job
    value: ${{ steps.branch.outputs.authority-file }}
runs:
  using: composite
  steps:
    - id: branch
      shell: bash
      run: '"$GITHUB_ACTION_PATH/branch.sh"'
      env:
        ACTION: ${{ inputs.action }}
        SILT_URL: ${{ inputs.url }}
        SILT_TOKEN: ${{ inputs.token }}
        AUTHORITY: ${{ inputs.authority }}
        DRIVER: ${{ inputs.driver }}
        PROXY: ${{ inputs.proxy }}
        TENANT: ${{ inputs.tenant }}
        BRANCH: ${{ inputs.branch }}
        FROM: ${{ inputs.from }}
        TTL_SECONDS: ${{ inputs.ttl-seconds }}
