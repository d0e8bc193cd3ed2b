"""Tells whether a thread is inside a `for` statement. An iterator that a variable holds is not told of a `break`."""

import dis
import functools
import inspect
import sys
import threading
from dataclasses import dataclass
from types import CodeType, FrameType


@dataclass
class ForStatement:
    """One execution of a statement. It does not refer to the frame, which would keep that one's variables alive."""

    thread_id: int
    frame_id: int
    code: CodeType
    offsets: range
    exit_line: int

    def is_running(self) -> bool:
        frame = sys._current_frames().get(self.thread_id)
        while frame is not None and (id(frame) != self.frame_id or frame.f_code is not self.code):
            frame = frame.f_back
        return frame is not None and frame.f_lasti in self.offsets and (frame.f_lineno or 0) < self.exit_line


def find_for_statement(caller: FrameType) -> ForStatement | None:
    """Return the statement for which `caller` waits for an item, or None for a call such as `next`."""
    frame = caller
    while frame.f_code.co_flags & inspect.CO_GENERATOR and frame.f_back is not None:
        frame = frame.f_back  # A wrapper such as tqdm is suspended while the body runs.
    bounds = _find_bounds(frame.f_code, frame.f_lasti)
    return None if bounds is None else ForStatement(threading.get_ident(), id(frame), frame.f_code, *bounds)


@functools.lru_cache(maxsize=16)
def _find_bounds(code: CodeType, offset: int) -> tuple[range, int] | None:
    instructions = list(dis.get_instructions(code))
    # The offset may be that of an inline cache after the instruction.
    head = next(instruction for instruction in reversed(instructions) if instruction.offset <= offset)
    if head.opname != "FOR_ITER":
        return None
    # The compiler may copy the statement after the loop to the position of a `break`.
    later_lines = (_get_line(instruction) for instruction in instructions if instruction.offset >= head.argval)
    return range(head.offset, head.argval), next((line for line in later_lines if line > _get_line(head)), sys.maxsize)


def _get_line(instruction: dis.Instruction) -> int:
    return (instruction.positions.lineno if instruction.positions else None) or 0
