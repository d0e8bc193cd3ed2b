"""Keeps tied weights equal across Flower's mods, which may add independent noise to each copy."""

from flwr.app import RecordDict

from fedledger._task import Task


class TieKeeper:
    """Restores only the ties that the app itself has kept, so the agent still refuses a network without them."""

    def __init__(self) -> None:
        self._sources: dict[str, str | None] = {}
        self._kept_names: set[str] = set()
        self._equal_keys: list[tuple[str, str]] = []

    def start_task(self, task: Task) -> None:
        self._sources = {name: tensor.tied_to for name, tensor in task._model.items()}
        self._kept_names = set(task.list_kept_names())
        self._equal_keys = []

    def inspect_reply(self, content: RecordDict) -> None:
        """Record the keys of the tied arrays that are equal in the app's own reply."""
        for record in content.array_records.values():
            names = list(record)
            if names == [str(index) for index in range(len(names))]:
                omitted_names = set() if len(names) == len(self._sources) else self._kept_names
                names = [name for name in self._sources if name not in omitted_names]
            keys = dict(zip(names, record, strict=False))
            self._equal_keys = [
                (keys[name], keys[source])
                for name, source in self._sources.items()
                if name in keys and source in keys and record[keys[name]].data == record[keys[source]].data
            ]

    def restore_ties(self, content: RecordDict) -> None:
        """Give each of those arrays the value that its source has after the mods."""
        for record in content.array_records.values():
            for key, source_key in self._equal_keys:
                if key in record and source_key in record:
                    record[key] = record[source_key]
