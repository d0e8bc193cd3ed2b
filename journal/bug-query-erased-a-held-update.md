# Answering a query erased the held update of another study

- **Found by** a model's trial of the clients. A site stopped a study's agent before a repetition, ran one for a query, and started the first again. The paid step was never applied, and no log said so.
- **Cause.** A start [removed the files of all studies that it did not serve](bug-held-update-in-plaintext.md).
- **Fix.** It keeps an encrypted update unless the study has ended, or the round's record shows that no repetition follows. It encrypts one of format 5.
- **Cost.** The encrypted update of a study that is never served again can stay on the disk.
- **Test.** `agent.TestAgentOfAnotherStudyKeepsTheUpdateOfARepetition` failed before.
