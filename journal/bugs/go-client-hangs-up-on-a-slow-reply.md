# Go client hangs up on a slow reply

- **Found by:** The test of the clients.
- **Seen:** A page that needed 9 s never came.
- **Cause:** Only a whole message counted as a sign of life.
- **Fix:** Bytes that arrive count too, and so do bytes delivered ahead of a ping.
- **Test:** `TestAConnectionIsKeptWhileItsBytesMove`.
- **Cost:** An atomic addition for each read of a framed socket, which was not measured.
