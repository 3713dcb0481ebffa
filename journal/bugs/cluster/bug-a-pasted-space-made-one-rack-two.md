# A pasted space made one rack two

**Found by** a tester of connectors.

**How it showed.** `rack: a` with a no-break space was a third rack. Both copies of some records lay in rack a, with no warning.

**Cause.** Only the agent's flag was checked, and only for ASCII. The cluster file and `hosts add` took any text.

**Fix.** All three use `parse_rack_name`. It refuses stray spaces, characters with no shape, and the second spellings that pasted text has, and shows their bytes.

[A later fix](bug-ordinary-names-of-racks-were-refused.md) takes most such names for one rack instead.

**Not taken.** Trimming names, which guesses at what was meant. Allowing only ASCII, which would refuse names in other scripts that work today.

**Tests.** The cluster file's test in `document_test.cpp`, and `test_an_odd_name_for_a_rack_is_refused`.

**Cost.** A name with a typographic dash or quote must be retyped. Letters that two scripts draw alike, such as a Latin and a Cyrillic `a`, still differ.
