# Dumps of PostgreSQL and MySQL were misread

**Seen.** `import` stored `\N` as text, so an index on `deleted_at: null` had 0 of 90 accounts. It kept `\n` and `\\` as they stood,
advised `--quotes=false` for `\"`, and made text of `t` and `f`. All exited 0.

**Fix.** Each of those is refused until `--escapes`, `--null` or `--type` says what it is. To guess was no option: `C:\new` and a
surname `NULL` are real text. One backslash that no dump writes, as in `C:\Users`, shows that the file has no escapes, and spares the question.

**What real dumps added.** MySQL writes a line end as a backslash and a real line end, and leaves a CR bare, so replacing within
parsed cells would not do. Neither database writes a header by default, hence `--columns`. Both tell empty text from null.
