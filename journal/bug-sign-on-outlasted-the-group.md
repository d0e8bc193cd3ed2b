# A sign-on session outlasted its user's membership by 8 hours

**Found by** a model's reading of the deployment recipes. The manual had stated it as a limit.

**Cause.** The proxy checks the group only at a sign-in. The open page cannot follow a redirect to the provider, so a short session would have stopped it.

**Failed attempt.** With `cookie_refresh`, a user who had left the group still got status 200, because the mock provider's refresh did not change the session's groups.

**Fix.** A session lasts 15 minutes. The page reloads at a status 401 that follows a success, which signs the user in again if the provider still admits them.

**Cost.** The page loses its selection at each reload. A provider without a session of its own asks for the password each time.

**Tests.** `dashboard.TestExpiredSessionReloadsThePageInBrowser`, and `test_only_the_group_reads_the_dashboard` with the real proxy and a shorter session.
