# The documentation site: `make docs`. docs/site/hooks.py adds the repository's Markdown files.
site_name: Stratus
site_description: Simulations on a grid, over many machines, with the same bits as one process
site_url: !ENV [STRATUS_SITE_URL, null]
repo_url: !ENV [STRATUS_REPO_URL, null]
edit_uri: ""
docs_dir: docs/site
site_dir: target/site
# The site then also works from a folder, with no server.
use_directory_urls: false
hooks: [docs/site/hooks.py]
exclude_docs: |
  hooks.py
  __pycache__/

nav:
  - Home: README.md
  - Start:
      - Tutorial: docs/tutorial.md
      - Concepts: docs/concepts.md
      - Examples: examples/README.md
  - Use:
      - Writing models: docs/models.md
      - Stages and statistics: docs/stages.md
      - Grids and initial states: docs/simulations.md
      - Sending observations: docs/observations.md
      - Reading, tags and forks: docs/reading.md
      - Running a script again: docs/running-again.md
      - Products: docs/products.md
      - Ensemble analysis: docs/ensembles.md
      - Meshes: docs/meshes.md
      - Slow models: docs/slow-models.md
  - Operate:
      - Deploying: docs/operations.md
      - Sizing and racks: docs/sizing.md
      - Users and quotas: docs/users.md
      - Monitoring: docs/monitoring.md
      - Two machine rooms: docs/rooms.md
      - Changing machines: docs/machines.md
      - Recovery: docs/recovery.md
      - The archive: docs/archive.md
      - The cycling service: docs/cycling-service.md
      - Upgrades: docs/upgrades.md
      - Security: SECURITY.md
  - Look up:
      - Client and commands: docs/reference.md
      - Accepted Python: docs/python.md
      - Input formats: docs/formats.md
      - Limits: docs/limits.md
      - Guarantees: docs/guarantees.md
      - Promises: docs/promises.md
      - Voters and quorums: docs/consensus.md
      - Known issues: docs/known-issues.md
      - Open bugs with no test: docs/untested-issues.md
      - Performance: docs/performance.md
      - The benchmark: bench/README.md
  - API:
      - Clusters: api/clusters.md
      - Simulations: api/simulations.md
      - Models: api/models.md
      - Grids, data and plots: api/data.md
      - Errors: api/errors.md
      - Command line: api/command-line.md
      - HTTP: docs/http.md
  - Develop:
      - Architecture: ARCHITECTURE.md
      - The protocol's accounts: crates/protocol/README.md
      - Consensus: crates/consensus/README.md
      - The tests of each promise: tests/README.md
      - Contributing: CONTRIBUTING.md
      - Journal: journal/README.md
  - Changelog: CHANGELOG.md
not_in_nav: |
  /journal/
  /examples/

# `make docs` turns every warning into a failure.
validation:
  omitted_files: warn
  absolute_links: warn
  unrecognized_links: warn
  anchors: warn

theme:
  name: material
  # The site loads nothing from another host.
  font: false
  icon:
    logo: material/weather-cloudy
  features: [content.code.copy, navigation.footer, navigation.tabs, search.highlight]
  palette:
    - media: "(prefers-color-scheme: light)"
      primary: blue grey
      toggle: { icon: material/weather-night, name: Use the dark theme }
    - media: "(prefers-color-scheme: dark)"
      scheme: slate
      primary: blue grey
      toggle: { icon: material/weather-sunny, name: Use the light theme }
extra_css: [site.css]

markdown_extensions:
  - pymdownx.highlight
  - pymdownx.superfences
  - toc:
      permalink: true
      toc_depth: 3
      # The same anchors as on GitHub, so that a link works in both places.
      slugify: !!python/object/apply:pymdownx.slugs.slugify { kwds: { case: lower } }

plugins:
  - search
  - mkdocstrings:
      handlers:
        python:
          paths: [python]
          options:
            docstring_options: { warn_missing_types: false }
            docstring_section_style: list
            # Reads the `#:` comments on fields.
            extensions: [griffe_sphinx]
            filters: ["!^_"]
            line_length: 80
            members_order: source
            merge_init_into_class: true
            separate_signature: true
            show_root_heading: true
            show_signature_annotations: true
            show_source: false
            show_symbol_type_heading: true
            signature_crossrefs: true
