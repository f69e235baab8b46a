# `import`, run again, undid or skipped writes

**Who found it.** The test of the tools for data.

**How it showed.** It started over after a kill at its end, or in a restored table. It skipped lines that a set-back had undone,
and gave an email to the later line. It refused an email that an earlier line had given up, and ignored a signal while its pipe
was quiet.

**Cause.** A missing bookmark was taken for a first run, and a present one for proof that its lines were there. Lines that met a
duplicate could overtake each other.

**Fix.** A finished import leaves `FILE.imported`. A bookmark keeps tokens as witnesses, which are checked at the start and the
end. Lines that meet a duplicate are held back, and sent in order. A second test found that another file of the same size and time
was taken for imported, and that only one table was remembered. A file is now also known by its digest, and each table keeps its
note.

**Test.** `TestAnImportStartsOnlyFromAPlaceThatIsSure`, `TestAnImportNoticesThatItsLinesWereUndone`,
`TestTheFirstLineWinsWhereverAnImportIsKilled`, `TestAValueThatALineGivesUpGoesToTheNextThatTakesIt` and
`TestAnImportStopsWhileItsPipeIsQuiet`.

A third test found that the bookmark of an abandoned import into a dropped table hid the note of a finished one. All of
the files are now looked at, and a `touch` no longer makes a finished file new.
