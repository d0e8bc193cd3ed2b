# A restarted agent downloaded its model again

- **Found by** a model's reading of the downloads. Restarted at 3/4 of 4.2 MB, an agent received 8.1 MB.
- **Cause.** The ranges were in memory only.
- **Fix.** A download in ranges that has lasted a second is appended to a file in `downloads/`, in authenticated and encrypted records. A later process continues from the intact ones.
  The complete file stays, so a restart also fetches no kept tensors. The next download in ranges replaces it, and the study's end removes it.
- **Cost.** For each study, the size of its model, evaluated model and trainer archive on the disk, without a sync. A failed write removes the file, and the download goes on.
- **Left.** A model without large kept tensors comes from the own gateway in one response, which a restart repeats on the local network. Ranges would add round trips to each round.
- **Real processes.** With a frozen model of 100 MB behind a slow proxy, an agent that was killed at 75 MB received 103 MB in all. After a second kill it received 14 KB until its next credit.
- **Tests.** `agent.TestRestartedAgentResumesItsDownload` failed before. `workstation.TestDamagedStoredDownloadContinuesFromItsIntactRecords` damages each byte.
