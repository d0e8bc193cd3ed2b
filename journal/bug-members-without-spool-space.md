# Without disk space, faulty members made honest members' messages fail

- **Found by** a model's review of the members' memory pools, and reproduced in virtual time.
- **Symptom.** Members that stall in 128 MiB of messages fill the pool. If the spool then failed, an honest member's message above 1 KiB was lost.
  That needs less than the documented 1 GiB of free disk.
- **Cause.** A failed write to the spool closed the connection, and nothing took the pool from the stalling members.
- **Fix.** Such a message waits for the pool in order of arrival, and continues from the bytes that it has. While one waits, a holder loses its
  connection if 2 s bring neither a fifteenth of its message nor 250 kB, unless the own downlink is full. Without the second condition,
  two honest members with large shards would abort each other without end.
- **Earlier parts.** Members could cause that condition themselves: by [unordered batches](bug-members-fill-the-disk.md), and, by calculation,
  by holding the 4,096 spool files that `LimitNOFILE=65536` gave. The validator's unit now has 131072, which is a file for each lane of each gateway.
- **Tests.** `TestStallingMembersBlockNobodyWithoutDiskSpace`, `TestSlowMembersKeepTheirMemory`.
- **Cost.** At such a validator, stalling members delay a message by up to 4 s for each 128 MiB ahead of it. Members that keep sending delay it
  by 30 s for each, or by the time of their messages at 1 Mbit/s, which can still miss a deadline. No receiver can tell them from honest ones.
