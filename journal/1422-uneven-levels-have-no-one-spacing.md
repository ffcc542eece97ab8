# 1422. Uneven levels have no one spacing

Status: current

## The problem

`grid.spacing` gave the mean gap of uneven levels, and the stock models took it for every gap. With levels from 100 m to 3 km
apart, a gate at 6,000 m with a radius of 1,500 m reached 3,500 m and 9,000 m.

## Options

| option | why not |
|---|---|
| let the stock models take a `Grid` | the documented recipe, and users' own models, would still get the mean |
| make `spacing` raise, or give NaN for z | y and x are needed, and uneven levels are the usual grid of a forecast model |
| **give the gaps for z** | chosen |

The stock models turn the gaps into a table of heights. Code that expects one number fails, since the gaps are a tuple. The spacing
also carries its units, because degrees and hectopascals were taken for metres in the same way.
