# The checks of missed rounds never caught up on a part-time workstation

- **Found by** a model's trial of clients.
- **Symptom.** By calculation, with 2,400 contributions and 10-minute rounds, a workstation that runs 40 hours a week needed 51 hours of checks a week.
  Its older missed rounds stayed `unknown`.
- **Cause.** [The checks](bug-restored-workstation-reports-absent.md) waited 100 ms for each contribution.
- **Fix.** They wait 50 ms, or 26 hours in that week. At that size, an agent that runs less than 28 hours a week still keeps older rounds `unknown`.
- **Test.** `TestCheckDelaysOfAWeekFitInWorkingHours`.
- **Cost.** By calculation, about 12 KB/s instead of 6 KB/s during the checks.
