"""Questions that any peer may have for all the others, such as who holds a candidate.

Each poll costs every peer a message, so if every asker polled, each peer's work would grow with the number of askers.
They are most numerous when the ring is already late. In a large ring a hub therefore collects the questions, and asks
them in one poll, which begins after each was put. The slower its polls are, the more questions share one.
"""

import functools
from collections.abc import Callable
from typing import Any

import msgspec

from evoring.model.errors import Unsure
from evoring.peer.context import Context
from evoring.peer.membership import peerset
from evoring.peer.membership.peerset import NOBODY
from evoring.peer.rpc.calls import Request, raw, reply_decoder, request_decoder
from evoring.peer.rpc.hubs import SMALL_RING, Hub, ask_hub
from evoring.peer.rpc.scatter_gather import Answer, Query, Relayed, Replies, ScatterGather
from evoring.peer.waiting import OVERLOADED, Batcher

SPACING_PER_PEER_S = 0.0001
MOST_QUESTIONS = 256  # in one poll; the hub refuses the rest
HEDGE_S = 1.5
ANSWER_S = 5.0


class Question(Request[list[Relayed]], frozen=True):
    """The reply is empty if the hub has refused it."""

    kind: str
    query: bytes

    def decoded(self) -> Query[Any]:
        query: Query[Any] = request_decoder(_kind_named(self.kind))(msgspec.Raw(self.query))
        return query


class Questions(Query[list[msgspec.Raw]], frozen=True):
    questions: list[Question]

    def combine(self, answers: list[list[msgspec.Raw]]) -> list[msgspec.Raw]:
        queries = enumerate(question.decoded() for question in self.questions)
        return [raw(query.combine([reply_decoder(type(query))(each[at]) for each in answers])) for at, query in queries]


class SharedPolls:
    def __init__(self, ctx: Context, scatter: ScatterGather) -> None:
        self._ctx = ctx
        self._scatter = scatter
        self._handlers: dict[str, Callable[[Any, int], object]] = {}
        self._polls = Batcher(ctx.spawn, self._poll, lambda: SPACING_PER_PEER_S * ctx.members.size + ctx.health.slack_s)
        ctx.rpc.serve(Question, self._on_question)
        ctx.rpc.serve(Questions, self._on_questions)

    def serve(self, kind: type[Query[Answer]], handler: Callable[[Any, int], Answer]) -> None:
        """Use this in place of `Rpc.serve`. The handler must answer at once, and briefly."""
        self._handlers[kind.__name__] = handler
        self._ctx.rpc.serve(kind, handler)

    async def search(self, query: Query[Answer], enough: Callable[[Replies[Answer]], bool]) -> Replies[Answer]:
        """Asks every live peer. In a small ring it ends once the replies are `enough`. Raises Unsure."""
        ctx, everyone = self._ctx, self._ctx.config.everyone
        if ctx.members.size <= SMALL_RING:
            return await self._scatter.search(query, enough)
        question = Question(type(query).__name__, bytes(raw(query)))
        for reply in await ask_hub(ctx, Hub.TOP, question, HEDGE_S, ANSWER_S) or ():
            answered = peerset.unpack(reply.answered)
            silent = (everyone | ctx.config.everyone) - (NOBODY if ctx.rpc.is_behind else answered)
            return Replies(answered, reply_decoder(type(query))(reply.answer), silent)
        raise Unsure(OVERLOADED)

    async def _on_question(self, question: Question, sender: int) -> list[Relayed]:
        replies = await self._polls.join(question)
        return [replies[question]] if question in replies else []

    async def _poll(self, asked: list[Question]) -> dict[Question, Relayed]:
        questions = list(dict.fromkeys(asked))[:MOST_QUESTIONS]
        replies = await self._scatter.poll(Questions(questions))
        answered = peerset.pack(replies.answered)
        return {each: Relayed(answered, answer) for each, answer in zip(questions, replies.answer, strict=True)}

    def _on_questions(self, request: Questions, sender: int) -> list[msgspec.Raw]:
        return [raw(self._handlers[each.kind](each.decoded(), sender)) for each in request.questions]


@functools.cache
def _kind_named(name: str) -> type[Query[Any]]:
    return next(kind for kind in Query.__subclasses__() if kind.__name__ == name)
