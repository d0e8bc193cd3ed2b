# The manual was wrong about model auditors, the sign-on's scope and omitted tensors

**Found by** models' trials as a user, and of the reports and recipes.

| It said | What happened | Fix |
|---|---|---|
| An auditor enrolled with `--models` gets each model | `not_joined` for every study but `default` | The manual and both flags' help say so. The product is right: a study's terms list who sees its models, and no hospital has agreed to an auditor |
| A client with the claim `groups` suffices | oauth2-proxy also requested the scope `groups`, and a provider without it answered `invalid_scope` | The recipe sets `scope`, and names the case that needs more |
| An omitted NVFlare tensor keeps its value | It dilutes the other sites' step, which a masked sum cannot avoid | docs/training.md already says so |

**Test.** `test_only_the_group_reads_the_dashboard` checks the requested scope.
