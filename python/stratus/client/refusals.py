"""Turns a node's refusal into an exception."""

from dataclasses import replace

from stratus import errors
from stratus.client.connections import Answer

#: The `code` of a refusal that came from something else, such as a proxy.
NOT_A_NODE = "not_a_node"

_ERRORS: dict[int, type[errors.Error]] = {
    400: errors.InvalidError,
    401: errors.AccessError,
    403: errors.AccessError,
    404: errors.NotFoundError,
    409: errors.ConflictError,
    410: errors.ExpiredError,
    413: errors.InvalidError,
    422: errors.ModelError,
    507: errors.CapacityError,
}


def error_of(answer: Answer) -> errors.Error:
    """The exception for an answer that is no success."""
    complaint = answer.complaint
    error = _ERRORS.get(answer.status, errors.Error)(complaint["message"])
    error.code = complaint.get("code", None if "kind" in complaint else NOT_A_NODE)
    if isinstance(error, errors.InvalidError):
        error.reasons = complaint.get("reasons", ())
    return error


def final_if_no_room(answer: Answer) -> Answer:
    """The answer for a caller that does not wait for room."""
    lacks_room = answer.status == 503 and answer.complaint.get("code") == "no_room"
    return replace(answer, status=507) if lacks_room else answer


def unavailable(code: str | None, message: str) -> errors.Error:
    """The exception for a call whose outcome is unknown, with the code of its last refusal."""
    error = errors.UnavailableError(message)
    error.code = code
    return error
