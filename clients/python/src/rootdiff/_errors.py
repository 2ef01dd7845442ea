"""The error codes of the API."""

TEMPORARY_CODES = frozenset({"unavailable", "overloaded", "outcome_unknown", "slow_subscriber", "internal"})
# A node sends each code with this HTTP status.
STATUSES_BY_CODE = {
    "invalid_argument": 400,
    "unauthenticated": 401,
    "permission_denied": 403,
    "not_found": 404,
    "write_loop": 409,
    "resnapshot": 410,
    "condition_failed": 412,
    "too_large": 413,
    "overloaded": 429,
    "slow_subscriber": 429,
    "internal": 500,
    "unavailable": 503,
    "outcome_unknown": 504,
    "disk_full": 507,
}


class RootdiffError(Exception):
    """A failure with an error code of the API. A write that fails with any code but outcome_unknown was not applied."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


class ConditionFailedError(RootdiffError):
    """A condition of the write does not hold."""


class InvalidArgumentError(RootdiffError):
    """The code is invalid_argument or too_large."""


class OutcomeUnknownError(RootdiffError):
    """The write may have been applied, or may still be."""


class ResnapshotError(RootdiffError):
    """A cursor or time has expired, or belongs to another cluster."""


class UnavailableError(RootdiffError):
    """The code is unavailable or overloaded."""


class NoAnswerError(UnavailableError):
    """A request was sent, and no node has answered it."""


_CLASSES_BY_CODE = {
    "condition_failed": ConditionFailedError,
    "invalid_argument": InvalidArgumentError,
    "too_large": InvalidArgumentError,
    "outcome_unknown": OutcomeUnknownError,
    "resnapshot": ResnapshotError,
    "unavailable": UnavailableError,
    "overloaded": UnavailableError,
}


def create_error(code: str, message: str) -> RootdiffError:
    return _CLASSES_BY_CODE.get(code, RootdiffError)(code, message)
