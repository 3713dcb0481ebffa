# Ordinary input was refused, or read as something else

**Found by:** a field trial (model-run), with files that other tools had written.

## YAML

**How it showed.** `[--listen, :8080]` was refused, and `[a, ?x]` became a map. `TOKEN: !ENV SECRET` gave the guest the text `SECRET`, and
`run: ! false` ran `false`.

**Cause.** libyaml follows YAML 1.1, where `:` and `?` are always punctuation at the start of a word inside brackets. And we never looked at tags.

**libfyaml was tried first**, since it follows 1.2. Debian's 0.7.12, as `fy-tool --sloppy-flow-indentation`, against libyaml 0.2.5 and Docker Compose:

| input | libfyaml | libyaml | Compose |
| --- | --- | --- | --- |
| `[echo, :8080, ?x, ::1]` | read | refused | read |
| `[a:, b]` | read | refused | read |
| `[tar, -, -x]` | refused | read | read |
| `"a"#comment` | refused | read | read |
| UTF-16 | not read | read | refused |

It would have mended two forms and broken three that released versions read, one of them common in commands. So libyaml stays, and is shown a
Unicode noncharacter in place of such a mark. That needs no knowledge of the context, since the mark is put back in every kind of value. A file that holds
one of those two noncharacters, or is UTF-16, is left as it is. `[a:, b]` is still refused, now with the fix. A tag is refused unless it says what the value is anyway.

## GML

**How it showed.** NetworkX's `1.E-05` and `Malm&#246;`, a comment after a value, and ids that are strings.

**Cause.** igraph's grammar is narrower than GML's. We already scanned each file twice with regular expressions, to size it and to
[replace its ids](bug-gml-ids-had-32-bits.md), and each new form would have needed one more rewriting.

**Fix.** A reader of our own, about as long as the code that served igraph. libxml2 supplies the names of characters. Every error has a line.

## Names

`0x10` is an address to `inet_aton`, `ip6-localhost` is in `/etc/hosts`, and curl answers for `*.localhost` itself. `db.` would have been looked up as `db`.
All are refused as guests' names, since no name server could make them mean the guest.

## Shadow 2

Its files cannot say that a process runs to the end, so every server failed the run. `expect: any` would have been the short fix, but Shadow 2 does fail
a run whose process exits with an error. Such a process now has an expectation of its own. A file does not name its version, so the keys decide;
one that has only keys common to both is taken for Shadow 3.

**Tests.** `Document.AWordInBracketsMayStartWithAColonOrQuestionMark`, `Document.ATagIsHonouredOrRefused`, `ImportedGraph.GmlIsReadAsOtherToolsWriteIt`,
`Guests.ANameThatWouldResolveElsewhereIsRefused` and `Shadow.OnlyInShadow2MayAProcessRunToTheEndUnannounced`.
