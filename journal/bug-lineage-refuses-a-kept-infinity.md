# `audit lineage` refused every model with a kept infinity

**Found by** a model's trial of the operator's tools.

A model with an attention mask of `-inf` is valid with `--tensor mask=kept`. `lineage` refused each file of it, with advice about a rule that the command cannot set.

## Cause

To find a file's canonical form, `TraceLineage` inferred a manifest with the default rules, and failed where those are invalid.

## Fix

`model.CanonicalizeFile` reads only the structure, because the canonical file does not depend on the rules. That also replaces the exception for a query's totals. It costs nothing.

## Test

`audit.TestLineageFindsAModelWithAKeptInfinity`, with the original, the canonical and the exported file.
