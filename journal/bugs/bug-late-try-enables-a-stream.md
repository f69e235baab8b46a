# A late `UpdateTable` enabled a stream again

**Who found it.** The test of the clients and protocols.

**How it showed.** On a table with a feed of its own, a first try brought back a stream that its retry had made and another call
had ended.

**Cause.** A stream is named by the time, so each try's change had another id.

**Fix.** From format 5 all tries name the stream under one id. One that finds it used goes on with the name that is there, if any.
By reading, a late try that disables can still end a later stream, if the table's own feed was switched off in between.

**Test.** `TestTheGoSDK`, which failed without it.
