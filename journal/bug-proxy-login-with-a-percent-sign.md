# A proxy password with `%` before two hexadecimal digits was misread

**Found by** a model's trial of proxy logins ([bug-monitoring-misled-operators.md](bug-monitoring-misled-operators.md)).

**Cause.** `Winter%27` is valid both as percent-encoded and as literal text, and the process always decoded it. The proxy answered 407.

**Fix.** After a refused login, a connection tries the other reading if that differs, and the process keeps the accepted one. This covers the witness client too.
SOCKS refusals take the same path, but no test has a SOCKS proxy.

**Cost.** One refused login for each process with such a password, and for each connection that it opens before the first success. A wrong password of that form costs two logins for each attempt.

**Test.** `transport.TestProxyLoginWithAPercentSignIsTriedInBothReadings` failed first.
