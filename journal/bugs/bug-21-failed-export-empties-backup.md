# Bug 21: a failed export emptied the last backup

**How it showed.** `export` to a symbolic link, such as `latest.jsonl`, failed because the table had been dropped, and left the file behind the link empty
(`failed_export_destroys_the_last_backup`).

**Cause.** Whatever was not itself a plain file was opened with truncation and written in place.

**Fix.** Links are followed, and the file at their end is replaced by a rename, after which its directory is synced. A file that is named by its descriptor,
as in `/dev/stdout`, is appended to and never cut.

**Test.** `TestAFailedExportLeavesTheEarlierFileAsItWas`.

**Cost.** The directory behind the link must be writable, and have room for both files.
