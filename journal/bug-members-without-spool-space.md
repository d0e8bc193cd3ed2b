# Open: without disk space, faulty members make honest members' messages fail

- **Found by** a model's review of the members' memory pools, and reproduced in virtual time.
- **Symptom.** Members that stall in 128 MiB of messages fill the pool. If the spool then fails, an honest member's message above 1 KiB is lost.
  That needs less than the documented 1 GiB of free disk, and costs credit only if it happens at more than n−q validators.
- **Fixed parts.** Members could cause that condition themselves: by [unordered batches](bug-members-fill-the-disk.md), and, by calculation,
  by holding the 4,096 spool files that `LimitNOFILE=65536` gave. The validator's unit now has 131072, which is a file for each lane of each gateway.
- **Rejected on paper.** Waiting for the pool lets the stalling members decide for how long. Evicting them also evicts honest members on slow
  links. Taking the memory anyway lets them end a validator that is merely short of disk.
- **Test.** `TestStallingMembersBlockNobodyWithoutDiskSpace` is an expected failure.
