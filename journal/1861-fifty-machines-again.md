# 1861. Fifty machines again

Status: current

## The question

On twelve machines, new rules for ingest, takeovers and memory took a forecast day's cycles from 39 s to about 25.
At full size each client sends twice as many rows, the storm covers several whole nodes, and one leader serves 50. Do the gains hold there?
