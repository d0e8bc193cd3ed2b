# `query result --wait` refuses a hospital that has just joined

Open, and no fix has been tried. **Found by** a model's trial of queries. [The known issues](../docs/known-issues.md) say how it shows.

**Cause.** A consent takes effect at the end of its round, and the command takes the refusal before that as final.

**Expected to fail:** `cli.TestQueryResultWaitsForAPendingJoin`.
