# The final runs of protocol 5

## Questions for many machines

One machine cannot answer these, because the updates of a round are 48 to 480 GB, and only a real power cut tests `fsync`.

1. Does `ten-times` keep every credit with the new rules for crowded uploads, at all 60 hospitals?
2. Do `six-hundred`, `six-hundred-faulty` and the scenarios of 60 machines still pass, and what does the wait for closure records cost there?
3. Does `foundation` still close faster than a central server could?
4. Does every promise hold through power cuts and a partition?
