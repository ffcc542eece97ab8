# 1692. The full forecast on fifty machines of eight cores

Status: current

## The question

Six machines cannot show what limits the full job. There, 16 clients each send twice as many rows, one leader plans for 50 nodes,
and a slow and a lost node take 4% of the cores instead of a third. Is a forecast day right at that size, and where does its time go?
