# `model export /dev/stdout` gave a corrupt file

- **Found by** a model's trial of the clients.
- **Symptom.** The line `saved model ...` overwrote the file's header, or followed the file in a pipe. The exit status was 0.
- **Cause.** The report went to standard output too. `governance show --save-model` did the same.
- **Fix.** If the path is the same file as standard output, both commands report on standard error.
- **Test.** `cmd/fedledger/testdata/model_export.sh` compares a redirected and a piped export with the saved file.
