# A stage is an ordinary step on a larger region

Status: current. [510](510-cheaper-rows-and-fewer-cuts.md) has later timings.

## The problem

Runge-Kutta took four commits for each step, and nine stored fields for three. A cheap stencil spent most of its time on
flushes.

## Options

| option | why not |
|---|---|
| exchange halos between sweeps, without flushing | less arithmetic, but a step would no longer be a pure function of one commit. Takeovers, cones and replays would each need the intermediate values |
| one module that switches on the stage | every path of the kernel would have to know about stages |
| **one ordinary model for each sweep, run on a shrinking region** | chosen |

A stage is compiled as the aggregate of a model whose cells also have the scratch fields. `crates/kernel/src/stages.rs`
calls those kernels in turn. The declaration's `reach` is that of the whole iteration, so the protocol is unchanged, and
stages got the stencil path with no further work. The cross-check also takes each sweep as an ordinary model.

The trigger runs in every substep. Running it once would have left a source that varies in time with no natural form. This
way there is one rule to test: n substeps give the bits of n iterations. Shards would need the totals of earlier substeps,
so such a model has none.

Adding and removing the scratch fields calls `memcpy` for each cell. Copying by words made no measurable difference
(3.3 and 4.2 s, against 3.7 and 3.5 s for shallow water).

## The overlap

Ten substeps of an eighth-order stencil make a halo of 40 cells, and each block computes 18 of them on average. Blocks of
4 MiB made that 2.5 times the arithmetic on a grid of 160^3. The planner now counts the overlap, and keeps a block whole up
to 16 MiB unless threads would be idle: 1.8 times. On three nodes the acoustic shot went from 13.6 s to 11.1 s.

## Results

`python -m bench.time_stepping`, with three nodes on 4 cores of a shared AMD EPYC. Times vary by a third with the machine's
other load. Stratus flushes every commit twice, and the others write nothing.

| | Stratus | the other | largest difference |
|---|---|---|---|
| shallow water, 512^2, 250 steps, against py-pde 0.59 | 4.6 s | 5.8 s | 4e-15 |
| acoustic shot, 160^3, 300 steps, against Devito 4.8 | 5.0 s | 0.56 s | 4e-5 of the peak |

The aim for the shot was 4 times Devito's time, and it is 9 times; it was 38 times before stencils had formulas. A profile
of a slower run, with 31 processor seconds against Devito's 4, shows why:

| | share |
|---|---|
| the formula itself, in float64 with no fused operations, on 1.8 times the cells | 28% |
| the rest of the step, mostly unpacking cells into rows and packing them again in every substep | 44% |
| coding, sending and flushing 30 commits and their halos | 28% |

The commits alone cost twice Devito's whole run. Keeping fields unpacked from one substep to the next would remove most of
the second row, and would give about 5 times. The rest needs the overlap to go, which means exchanging halos between sweeps.
