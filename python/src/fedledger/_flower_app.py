"""All that the adapter needs of Flower's private attributes. pyproject.toml bounds the versions for that reason."""

import copy
import functools
import inspect
import logging
from collections.abc import Callable
from typing import TypeAlias

from flwr.app import Context, Message, RecordDict
from flwr.client import Client, NumPyClient
from flwr.client.mod import secagg_mod, secaggplus_mod
from flwr.clientapp import ClientApp
from flwr.common import EvaluateIns, EvaluateRes, FitIns, FitRes

from fedledger._flower_records import align_reply_arrays, decode_client_config
from fedledger._random import save_generators, seed_generators

FlowerClient: TypeAlias = ClientApp | NumPyClient | Client | Callable[[Context], Client]
_Handler: TypeAlias = Callable[[Message, Context], Message]
_ReplyInspector: TypeAlias = Callable[[RecordDict], None]

_LOGGER = logging.getLogger("fedledger.flower")


def create_app(client: FlowerClient, inspect_reply: _ReplyInspector) -> ClientApp:
    """Return an app for `client`, which is not modified, without secure-aggregation mods.

    `inspect_reply` gets the content of each reply before the mods change it.
    """
    app = copy.copy(_convert_client(client))
    if app._call is not None:
        app._call = _rebuild_mods(app._call, inspect_reply)
    app._registered_funcs = {
        name: _rebuild_mods(handler, inspect_reply) for name, handler in app._registered_funcs.items()
    }
    return app


def has_client_fn(app: ClientApp) -> bool:
    return app._call is not None


def find_client_fn(client: FlowerClient) -> object | None:
    """Return the `client_fn` of a ClientApp that has one."""
    handler = client._call if isinstance(client, ClientApp) else None
    while handler is not None and inspect.isfunction(handler):
        variables = inspect.getclosurevars(handler).nonlocals
        if "_ffn" not in variables:
            return variables.get("client_fn")
        handler = variables["_ffn"]
    return None


def can_evaluate(app: ClientApp) -> bool:
    return has_client_fn(app) or "evaluate.default" in app._registered_funcs


def _convert_client(client: FlowerClient) -> ClientApp:
    if isinstance(client, ClientApp):
        return client
    if isinstance(client, NumPyClient | Client):

        def get_client(context: Context) -> Client:
            return client.to_client()

        return ClientApp(get_client)
    if isinstance(client, type) or not callable(client):
        raise TypeError(f"the client is {client!r}, expected a ClientApp, a client_fn or an instance of NumPyClient")
    return ClientApp(client)


class _DecodingClient(Client):  # type: ignore[misc,unused-ignore]
    """Gives a client the lists and nulls that Flower refuses to pass to it."""

    def __init__(self, client: Client) -> None:
        self._client = client

    def fit(self, ins: FitIns) -> FitRes:
        return self._client.fit(FitIns(ins.parameters, decode_client_config(ins.config)))

    def evaluate(self, ins: EvaluateIns) -> EvaluateRes:
        return self._client.evaluate(EvaluateIns(ins.parameters, decode_client_config(ins.config)))


def _wrap_client_fn(client_fn: Callable[[Context], Client]) -> _Handler:
    def create_client(context: Context) -> Client:
        return _DecodingClient(client_fn(context).to_client())

    handler: _Handler = ClientApp(create_client)
    return handler


def _rebuild_mods(handler: _Handler, inspect_reply: _ReplyInspector) -> _Handler:
    # Flower holds the mods of a handler only in nested closures, one for each mod.
    name = getattr(handler, "__qualname__", "")
    if name.startswith("ClientApp.__init__."):
        handler = _wrap_client_fn(inspect.getclosurevars(handler).nonlocals["client_fn"])
    if not name.startswith("make_ffn."):
        return functools.partial(_call_inside_mods, handler, inspect_reply)
    variables = inspect.getclosurevars(handler).nonlocals
    mod = variables["_mod"]
    call_next = _rebuild_mods(variables["_ffn"], inspect_reply)
    if mod in (secagg_mod, secaggplus_mod):
        _LOGGER.warning("skipping %s, because fedledger itself aggregates securely", mod.__name__)
        return call_next
    return functools.partial(_call_mod, mod, call_next)


def _call_mod(mod: Callable[..., Message], call_next: _Handler, message: Message, context: Context) -> Message:
    """Call `mod` with secret seeds. It draws noise from the global generators, which the app may have seeded."""
    restore_generators = save_generators()

    def call_with_app_seeds(message: Message, context: Context) -> Message:
        nonlocal restore_generators
        restore_generators()
        try:
            return call_next(message, context)
        finally:
            restore_generators = save_generators()
            seed_generators()

    seed_generators()
    return mod(message, context, call_with_app_seeds)


def _call_inside_mods(
    handler: _Handler,
    inspect_reply: _ReplyInspector,
    message: Message,
    context: Context,
) -> Message:
    names = [name for record in message.content.array_records.values() for name in record]
    reply = handler(message, context)
    if not reply.has_error():
        align_reply_arrays(reply.content, names)
        inspect_reply(reply.content)
    return reply
