# A tag such as v0.3.0 publishes the wheel that CI has tested, the release notes and the site.
name: Release

on:
  push:
    tags: ["v*"]

permissions:
  contents: read

jobs:
  ci:
    uses: ./.github/workflows/ci.yml

  # AlmaLinux 8 has glibc 2.28, and this image has no compiler.
  oldest-system:
    needs: ci
    runs-on: ubuntu-24.04
    container: almalinux:8
    steps:
      - uses: actions/download-artifact@v5
        with:
          name: wheel
      - run: |
          dnf install -y python3.11
          python3.11 -m venv venv
          venv/bin/pip install --only-binary :all: "stratus_sim-${GITHUB_REF_NAME#v}-"*.whl
          venv/bin/stratus demo
        shell: bash

  pypi:
    needs: oldest-system
    runs-on: ubuntu-24.04
    # PyPI must list this workflow and environment as a trusted publisher. No secret is stored.
    environment: pypi
    permissions:
      id-token: write
    steps:
      - uses: actions/download-artifact@v5
        with:
          name: wheel
          path: dist
      - uses: pypa/gh-action-pypi-publish@release/v1

  notes:
    needs: pypi
    runs-on: ubuntu-24.04
    permissions:
      contents: write
    steps:
      - uses: actions/checkout@v5
        with:
          persist-credentials: false
      - uses: actions/download-artifact@v5
        with:
          name: wheel
          path: dist
      - run: |
          awk -v version="${GITHUB_REF_NAME#v}" '/^## /{wanted = $2 == version; next} wanted' CHANGELOG.md > notes.md
          gh release create "$GITHUB_REF_NAME" dist/*.whl --notes-file notes.md
        env:
          GH_TOKEN: ${{ github.token }}

  site:
    needs: pypi
    runs-on: ubuntu-24.04
    environment: github-pages
    permissions:
      contents: read
      id-token: write
      pages: write
    steps:
      - uses: actions/checkout@v5
        with:
          persist-credentials: false
      - uses: ./.github/actions/prepare
      - run: make docs
        env:
          STRATUS_REPO_URL: ${{ github.server_url }}/${{ github.repository }}
      - uses: actions/upload-pages-artifact@v4
        with:
          path: target/site
      - uses: actions/deploy-pages@v4
