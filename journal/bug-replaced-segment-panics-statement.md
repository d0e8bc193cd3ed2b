# A replaced segment made `audit statement` panic

- **Found by:** a model's review of the audit package.
- **Symptom:** An index out of range, if a verified segment was replaced by one with more rounds.
- **Cause:** The statement looked up each round in the cached history before the root of the entries was checked.
- **Fix:** It skips an unknown round, and the check of the root answers `tampered`.
- **Test:** `TestStatementRefusesAReplacedSegmentWithMoreRounds`.
