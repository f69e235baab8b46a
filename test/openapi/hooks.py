"""Gives every request time enough, so that any 5xx from a healthy cluster is a failure."""

import schemathesis

LEAST_MS = 30_000


@schemathesis.hook
def before_call(context, case, kwargs):
    for part in (case.query, case.body):
        timeout = part.get("timeout_ms") if isinstance(part, dict) else None
        if str(timeout).isascii() and str(timeout).isdigit() and 0 < int(timeout) < LEAST_MS:
            part["timeout_ms"] = type(timeout)(LEAST_MS)
