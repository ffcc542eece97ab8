# 12118. A named node computed products and diagnostics

Status: current

Area: forks and failed models

**Who found it.** An outside test of faulty machines, on real nodes.

**How it showed.** Both were wrong, with no warning, after the node had been named.

**Cause.** Only plans left a faulty node out. A product went to any holder of its blocks, and diagnostics were computed by the node that was asked.

**Fix.** A named node gets no kernel, and serves no tile. Another holder computes the tile, or any sound node gathers the cells. Tiles from before a verdict are not used again. Diagnostics get 503, so the client asks another node.

**Test.** `test_a_named_node_computes_no_product_and_no_diagnostics`.
