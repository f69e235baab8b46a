# Dumps of PostgreSQL and MySQL were misread

**Seen.** `import` stored `\N` as text, so an index on `deleted_at: null` had 0 of 90 accounts. It kept `\n` and `\\` as they stood,
advised `--quotes=false` for `\"`, and made text of `t` and `f`. All exited 0.

**Fix.** Each of those is refused until `--escapes`, `--null` or `--type` says what it is. To guess was no option: `C:\new` and a
surname `NULL` are real text. One backslash that no dump writes, as in `C:\Users`, shows that the file has no escapes, and spares the question.

**What real dumps added.** MySQL writes a line end as a backslash and a real line end, and leaves a CR bare, so replacing within
parsed cells would not do. Neither database writes a header by default, hence `--columns`. Both tell empty text from null.

## What a review found afterwards

- With `--escapes`, the advice `--null ''` for the text `NULL` made every empty text absent. It is now `--null '\N'` there.
- One backslash that no dump would write ended the refusal for the whole file, so an edited dump kept its escapes as text.
  Now the rows of either kind are counted, and the file is refused unless the ordinary ones are at least as many.
- A dump of one column shows no tab, and was read with commas and quotes.
- A first row whose last value ended in CR had every such CR cut off. Mixed line ends are now refused. If *all* rows end so, nothing tells.
