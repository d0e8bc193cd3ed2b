"""Passes one message to a Flower app in this process."""

import time
from dataclasses import dataclass
from typing import Any

from flwr.app import DEFAULT_TTL, Array, ArrayRecord, Context, Message, MessageType, Metadata, RecordDict

from fedledger._flower_app import FlowerClient, create_app, has_client_fn
from fedledger._flower_records import (
    decode_state,
    encode_client_config,
    encode_message_config,
    encode_state,
    read_evaluate_reply,
    read_train_reply,
)
from fedledger._flower_ties import TieKeeper
from fedledger._task import Task


@dataclass
class Request:
    """A message and its context, without the model."""

    message_type: str
    config: dict[str, Any]
    node_config: dict[str, Any]
    run_config: dict[str, Any]
    state: bytes | None
    """The encoded `Context.state`, or None if the app has never had one."""


@dataclass
class Reply:
    """The result of `read_train_reply` or `read_evaluate_reply`, or an error, and the state after either."""

    state: bytes | None
    result: Any = None
    error: Exception | None = None


class MessageHandler:
    def __init__(self, client: FlowerClient) -> None:
        self._ties = TieKeeper()
        self.app = create_app(client, self._ties.inspect_reply)

    def handle_message(self, task: Task, request: Request) -> Reply:
        context = Context(
            run_id=0,
            node_id=0,
            node_config=request.node_config,
            state=RecordDict() if request.state is None else decode_state(request.state),
            run_config=request.run_config,
        )
        reply = Reply(request.state)
        try:
            reply.result = self._call_app(task, request, context)
        except Exception as error:
            reply.error = error
        if context.state or request.state is not None:
            reply.state = encode_state(context.state)
        return reply

    def _call_app(self, task: Task, request: Request, context: Context) -> Any:
        self._ties.start_task(task)
        try:
            reply = self.app(self._create_message(task, request), context)
        except KeyError as error:
            error.add_note(
                f"if the app's server would send {error}, set it with `fedledger governance propose configuration "
                "KEY=VALUE` or --fit-config"
            )
            raise
        if reply.has_error():
            raise RuntimeError(f"the client failed in round {task.round_number}: {reply.error.reason}")
        if request.message_type == MessageType.EVALUATE:
            return read_evaluate_reply(reply.content)
        self._ties.restore_ties(reply.content)
        return read_train_reply(reply.content)

    def _create_message(self, task: Task, request: Request) -> Message:
        arrays = ArrayRecord({name: Array(array) for name, array in task.get_arrays().items()})
        message_type = request.message_type
        # Flower's mods require exactly one ArrayRecord, so a message cannot have the keys of both client APIs.
        prefix = "fitins" if message_type == MessageType.TRAIN else "evaluateins"
        keys = (f"{prefix}.parameters", f"{prefix}.config") if has_client_fn(self.app) else ("arrays", "config")
        encode_config = encode_client_config if has_client_fn(self.app) else encode_message_config
        content = RecordDict({keys[0]: arrays, keys[1]: encode_config(request.config)})
        metadata = Metadata(
            run_id=0,
            message_id=f"{message_type}-{task.round_number}",
            src_node_id=0,
            dst_node_id=0,
            reply_to_message_id="",
            group_id=str(task.applied_round_count + 1),
            created_at=time.time(),
            ttl=DEFAULT_TTL,
            message_type=message_type,
        )
        return Message(content=content, metadata=metadata)  # type: ignore[call-overload,no-any-return,unused-ignore]
