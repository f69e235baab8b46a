"""What a session of either client remembers."""

from __future__ import annotations

import threading
from urllib.parse import unquote

from ._calls import ClientCalls
from ._errors import Invalid, OutcomeUnknown
from ._process import PerProcess
from ._steps import Steps
from ._tokens import Positions


class Tokens:
    """Makes each query reflect the writes made through it before, or raise NotCurrent."""

    def __init__(self, token: str) -> None:
        self._lock = PerProcess(threading.Lock)
        self._positions = Positions()
        self.add(token)

    @property
    def token(self) -> str:
        """Stands for all of the session's writes, or is empty."""
        with self._lock.get():
            return self._positions.token()

    def add(self, token: str) -> None:
        """Makes the session's queries reflect a token's writes too."""
        with self._lock.get():
            self._positions.add(token)

    def _token_for(self, path: str) -> str:
        """Stands for the writes that may be to the table of a path, which may go on to an index."""
        with self._lock.get():
            return self._positions.token(unquote(path.split("/")[1]))

    def _check_cluster(self, client: ClientCalls, table_path: str) -> Steps[None]:
        """Refuses a write beforehand if the session could not take its token afterwards."""
        with self._lock.get():
            own = self._positions.cluster
        if own and not client.cluster:
            yield from client._read("GET", table_path)  # The reply names the cluster, and the client then keeps to it.
        if own and client.cluster not in (None, own):
            raise Invalid("the session's token is from another cluster: begin a new session")

    def _note(self, token: str, request_id: str | None) -> None:
        """Adds the token of a write that was made. Any error but OutcomeUnknown would deny that write."""
        try:
            self.add(token)
        except Invalid as error:
            unknown = OutcomeUnknown(f"the write was made, but the session cannot take its token: {error}")
            unknown.request_id = request_id
            raise unknown from error
