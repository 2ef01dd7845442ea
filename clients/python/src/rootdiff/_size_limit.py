"""Adapts the size of write requests to the link, since socket buffers hide the progress of an upload."""

import bisect
import itertools
import math

_MIN_CHARACTER_COUNT = 32_000
# The limit nears the minimum after two timeouts.
_REDUCTION_FACTOR = 8


class SizeLimit:
    """Concurrent use can only lose an update."""

    def __init__(self) -> None:
        self._max_character_count = math.inf

    def count_fitting_items(self, items: list[str]) -> int:
        """Returns how many of the first items an attempt takes, which is at least one."""
        if self._max_character_count == math.inf:
            return len(items)
        return max(bisect.bisect(list(itertools.accumulate(map(len, items))), self._max_character_count), 1)

    def record_timeout(self, character_count: int) -> None:
        if character_count > _MIN_CHARACTER_COUNT:
            self._max_character_count = max(character_count // _REDUCTION_FACTOR, _MIN_CHARACTER_COUNT)

    def record_fast_response(self, character_count: int) -> None:
        self._max_character_count = max(self._max_character_count, 2 * character_count)
