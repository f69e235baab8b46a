# Bug 16: HTTP headers were kept, and nobody counted them

**How it showed.** Any key killed a node with 900 idle connections (`idle_http_connections_keep_their_headers`).

**Cause.** Headers of 64 KB in 13,000 lines take 1 MB once parsed. A connection that `httpconn` had taken over kept its first request for good. Requests that stalled in their headers or their body held as much, strangers' too.

**Fix.** Every HTTP connection is now read through `httpconn`, above TLS, which charges headers as net/http gets them (`intake.go`): to a stranger's allowance, or beyond 16 KiB to the connection's account.
A connection without room is closed. One is taken over only after a request with ordinary headers. The look at a refused body is charged too, and so are `/metrics` and profiles.

**Tests.** `TestHTTPHeadersAreCountedWhileTheyAreKept`. `TestLargeHTTPHeadersAreServedAndGivenBack` guards the honest case.

**Cost.** net/http fills its buffer 1 KiB at a time, so a request that is not on the short path takes a few more reads. A connection's first request may have about 1,500 lines of headers.
