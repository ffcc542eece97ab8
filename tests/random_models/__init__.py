"""Random models, each run in plain Python, by the reference and on a cluster of several blocks.

A model is a script that runs by itself. `writer` makes one from a seed, out of the templates in
`expressions` and `statements`; to cover a new feature of the language, add a template there.
`verdict` judges a script, and `shrink` reduces one that fails. `python -m random_models --help`.
"""
