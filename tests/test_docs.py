"""The pages' links lead somewhere, and the manual names only files that exist."""

import re

from local_cluster import ROOT

MANUAL = [ROOT / "README.md", *ROOT.glob("docs/*.md")]
PAGES = [*MANUAL, *(p for top in ("journal", "bench", "tests") for p in (ROOT / top).rglob("*.md"))]


def prose_of(page):
    return re.sub(r"```.*?```|^    .*?$", "", page.read_text(), flags=re.S | re.M)


def anchors_of(page):
    titles = re.findall(r"^#+ (.*)", prose_of(page), re.M)
    return {re.sub(r"[^\w -]", "", title.lower()).replace(" ", "-") for title in titles}


def test_links():
    broken = []
    for page in PAGES:
        for path, anchor in re.findall(r"\]\((?!https?:)([^)#\s]*)#?([^)\s]*)\)", prose_of(page)):
            target = page.parent / path if path else page
            if not target.exists() or (anchor and anchor not in anchors_of(target)):
                broken.append(f"{page.relative_to(ROOT)}: {path}#{anchor}")
    assert broken == []


def test_paths():
    named = r"`((?:apps|bench|examples|include|python|scripts|sim|src|tests)/[\w./*-]+)`"
    paths = {path for page in MANUAL for path in re.findall(named, page.read_text())}
    assert len(paths) > 20
    assert [path for path in paths if not any(ROOT.glob(path))] == []
