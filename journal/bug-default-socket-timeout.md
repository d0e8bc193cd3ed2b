# `socket.setdefaulttimeout` ended a trainer

- **Found by** a model's trial of clients.
- **Symptom.** With a default timeout below the time between two tasks, `run_trainer` ended with `TimeoutError` after its first round.
- **Cause.** The socket to the agent inherited the default, although its requests are long polls.
- **Fix.** That socket has no timeout. The package opens no other.
- **Test.** `test_connection_ignores_the_default_timeout`.
- **Cost.** None.
