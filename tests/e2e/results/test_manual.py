"""The links between the project's Markdown pages."""

import re

from support.harness import ROOT


def prose_of(page):
    return re.sub(r"^ *```.*?^ *```", "", page.read_text(), flags=re.MULTILINE | re.DOTALL)


def anchors_of(page):
    """As GitHub makes them from the headings."""
    headings = re.findall(r"^#+ (.*)", prose_of(page), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def broken_links_of(page):
    for link in re.findall(r"\]\((?!\w+:)([^)\s]+)\)", re.sub(r"`[^`\n]*`", "", prose_of(page))):
        path, _, anchor = link.partition("#")
        target = page.parent / path if path else page
        if not target.exists() or (anchor and anchor not in anchors_of(target)):
            yield link


def test_broken_links_are_found(tmp_path):
    page = tmp_path / "page.md"
    page.write_text("## A host's `files`\n[a](#a-hosts-files) [b](page.md#gone) [c](gone.md) [d](https://example.org)")
    assert list(broken_links_of(page)) == ["page.md#gone", "gone.md"]


def test_every_relative_link_and_anchor_resolves():
    pages = [page for where in ["", "docs/**/", "journal/**/", "examples/*/"] for page in ROOT.glob(where + "*.md")]
    assert ROOT / "docs/guides/add-faults.md" in pages
    assert [f"{page.relative_to(ROOT)}: {link}" for page in pages for link in broken_links_of(page)] == []


def test_the_index_lists_every_page():
    pages = {str(page.relative_to(ROOT / "docs")) for page in ROOT.glob("docs/**/*.md")}
    assert pages - set(re.findall(r"\]\(([^)#]+)", (ROOT / "docs/README.md").read_text())) == {"README.md"}
