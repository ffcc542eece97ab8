# 1760. Where a forecast day's cores wait

Status: current

## The question for separate machines

At full size, cores took steps for only a third of the iterations' time ([1692](1692-fifty-machines-of-eight-cores.md)).
One box has neither the cores, nor links that cost processor time, nor machines of different speeds. So, on up to twelve machines with 8 shares each:
which node does each commit wait for, and what is that node doing? With six, the slow and the lost node are a third of the cluster, which hides the rest.
