# The agent ran other code than `tar` showed in the approved archive

Found by a model's trial of delivered code.

**How it showed.** A global header with `path=train.sh` made GNU tar extract the second entry under that name, and the agent ran the first.

**Cause.** Go's reader accepts many unusual headers, and resolves them differently from other programs.

**Fix.** The bytes of each header must have a plain form. Of 24 constructed archives, the earlier code accepted all:

| Kind | Rule |
|---|---|
| Global paths and sizes, sparse files, empty, repeated or malformed records | Only known records, each once and in its shortest form. A global header has only metadata |
| Several extended headers, whose precedence differs | At most one |
| Content of a directory or of a name with a slash, which one program skips and another parses | Refused |
| A prefix outside ustar, numbers with a leading NUL | Refused |
| A file that is both gzip and tar, or starts like another compression; data after the end | Refused |
| Paths that a reviewer's system merges or skips: `..`, two Unicode normalizations, invisible characters, short names of Windows | Refused |

Unpacking in `study show` with the agent's code was rejected on paper: a reviewer can still use `tar` on the saved file. Writing a canonical archive at the proposal would not bind a faulty proposer.

**Cost.** An approved archive with such a header no longer runs. Those of GNU tar 1.34 in four formats, bsdtar in three, Python in two and `git archive` pass.

**Tests.** `trainerarchive.TestAmbiguousArchivesAreRefused`, and `TestTarExtractsWhatAValidArchiveRuns`, which compares 200 accepted random archives with `tar`.
