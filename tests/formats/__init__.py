"""Golden folders: clusters that earlier releases wrote, and that this version must open.

docs/upgrades.md has the policy. `make golden` writes the present version's folder.
"""
