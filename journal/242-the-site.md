# 242. The site is built from the repository's Markdown files where they lie

Status: current

**The problem.** There was no API reference, and nothing checked the links between about 130 documents.

We wanted one copy of each document, readable on a forge as well as on the site. Sphinx with MyST and MkDocs can both do that; only
MkDocs was tried. Its theme's successor, Zensical, was not tried either. A hook adds each file under its path in the repository, so
relative links need no rewriting. mkdocstrings reads the docstrings without importing them, so `make docs` needs no build of the
node, and takes 5 s.

`make docs` fails on a missing file, a missing anchor, a page that is not in the navigation, a documented parameter that does
not exist, and a name in `stratus.__all__` that no page lists. The last check caught a new warning class on its first day. Links to other
hosts are not checked, so that the build needs no network.

Looking at the pages in Chromium showed three faults that the build did not: the README's picture was below the first screen,
classes that users never construct showed their internal constructors, and commands in `console` blocks were greyed as output.

**Deleted.** `bench/plots.py`, `bench/row.py` and `docs/performance/` showed only versions up to 0d2d0f4. The last commit that has
them is 59c4489. The comparisons with 0d2d0f4 moved from docs/performance.md to the changelog.
