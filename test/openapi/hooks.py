"""Gives every request time enough, and every request id the present time, so that any 5xx is a failure."""

import re

import schemathesis

import ledgerline

LEAST_MS = 30_000
VERSION_7 = re.compile(
    r"[0-9a-f]{8}-?[0-9a-f]{4}-?7[0-9a-f]{3}-?[89ab][0-9a-f]{3}-?[0-9a-f]{12}", re.IGNORECASE | re.ASCII
)


@schemathesis.hook
def before_call(context, case, kwargs):
    for part in (case.query, case.body):
        timeout = part.get("timeout_ms") if isinstance(part, dict) else None
        if str(timeout).isascii() and str(timeout).isdigit() and 0 < int(timeout) < LEAST_MS:
            part["timeout_ms"] = type(timeout)(LEAST_MS)
    if isinstance(case.body, dict) and VERSION_7.fullmatch(str(case.body.get("request_id"))):
        case.body["request_id"] = ledgerline.new_request_id()
