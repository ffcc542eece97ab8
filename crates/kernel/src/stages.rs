//! Iterations of several sweeps, of which only the last is stored.
//!
//! An iteration is some substeps. A substep is some stages, then the trigger and the aggregate, and
//! then any later stages. Every such *sweep* is a step of an ordinary model whose cells also have the
//! scratch fields, so it takes whichever path that model would. A sweep computes the block and as many
//! cells around it as the later sweeps read. Nodes therefore exchange one wide halo, and see no stages.

use std::array::from_fn;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stratus_grid::{Cells, Margin, Region, Schema};

use crate::{
    Failure, Input, Kernel, Model, NewCells, Outcome, Profile, Reach, Safepoint, Source, Totals,
};

/// How a model divides an iteration.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stages {
    /// The fields that follow the state's in every sweep. They are zero when a substep begins.
    pub scratch: Schema,
    /// The number of substeps in an iteration.
    pub substeps: u32,
    /// The stages in order. An entry with no module marks the place of the trigger and the aggregate,
    /// which otherwise come last.
    pub stages: Vec<Stage>,
    /// The reach of the trigger and the aggregate alone.
    pub reach: Reach,
}

/// One stage. The model's module and its sites start with those of its stages, in order.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stage {
    /// How far it reads.
    pub neighbours: Margin,
    /// The size of its module.
    pub module_bytes: u32,
    /// The number of its sites.
    pub sites: u32,
}

/// How far some stages read in all, to compute a region and `margin` around it.
fn widened(margin: Margin, stages: &[Stage]) -> Margin {
    from_fn(|axis| margin[axis] + stages.iter().map(|it| it.neighbours[axis]).sum::<u32>())
}

impl Stages {
    /// The stages before the aggregate, and those after it.
    pub(crate) fn divided(&self) -> (&[Stage], &[Stage]) {
        let mut parts = self.stages.splitn(2, |it| it.module_bytes == 0);
        (parts.next().unwrap_or_default(), parts.next().unwrap_or_default())
    }

    /// Every stage that has a module.
    pub fn modules(&self) -> impl Iterator<Item = &Stage> {
        self.stages.iter().filter(|it| it.module_bytes > 0)
    }

    /// The reach of a whole iteration. Observations matter as far out as the first substep computes.
    pub(crate) fn whole_reach(&self) -> Reach {
        let times = |count: u32| self.substep_halo().map(|cells| cells * count);
        let last = self.after(self.reach.emit);
        let emit = from_fn(|axis| last[axis] + times(self.substeps - 1)[axis]);
        Reach { emit, read: [0; 3], neighbours: times(self.substeps) }
    }

    fn substep_halo(&self) -> Margin {
        self.after(self.before(self.reach.halo()))
    }

    fn before(&self, margin: Margin) -> Margin {
        widened(margin, self.divided().0)
    }

    fn after(&self, margin: Margin) -> Margin {
        widened(margin, self.divided().1)
    }
}

impl Model {
    /// Whether a block's observations can be triggered on several nodes.
    pub fn is_divisible(&self) -> bool {
        let folds_once = |plan: &Stages| plan.substeps == 1 && plan.after([0; 3]) == [0; 3];
        !self.ordered && self.stages.as_ref().is_none_or(folds_once)
    }

    /// How far from an observation the state matters to its diagnostics.
    pub fn diagnosis_halo(&self) -> Margin {
        self.stages.as_ref().map_or(self.reach.read, |plan| plan.before(plan.reach.read))
    }

    /// How far beyond a block its sweeps compute, on average.
    pub fn overlap(&self) -> Margin {
        let Some(plan) = &self.stages else { return [0; 3] };
        let first = plan.divided().0.first().map_or(plan.reach.halo(), |stage| stage.neighbours);
        from_fn(|axis| self.reach.halo()[axis].saturating_sub(first[axis]) / 2)
    }

    /// The ordinary model for each stage, and then that for the trigger and the aggregate. The
    /// declaration must have been checked.
    pub(crate) fn sweeps(&self) -> Vec<Model> {
        let Some(plan @ Stages { scratch, reach, .. }) = &self.stages else {
            return vec![self.clone()];
        };
        let state = Schema([&self.state.0[..], &scratch.0].concat());
        let (mut module, mut sites) = (self.module.clone(), self.source.sites.iter().cloned());
        let mut assignments = self.source.assignments.iter().cloned();
        let mut source = |site_count: usize| Source {
            sites: sites.by_ref().take(site_count).collect(),
            assignments: assignments.by_ref().take(state.variables().len()).collect(),
            missing_axes: self.source.missing_axes,
            functions: Vec::new(),
        };
        let last = Model { state: state.clone(), stages: None, reach: *reach, ..self.clone() };
        let mut sweeps = Vec::from_iter(plan.modules().map(|stage| Model {
            transition: Vec::new(),
            reach: Reach { emit: [0; 3], read: [0; 3], neighbours: stage.neighbours },
            ordered: false,
            module: module.split_to(stage.module_bytes as usize),
            source: source(stage.sites as usize),
            ..last.clone()
        }));
        sweeps.push(Model { module, source: source(usize::MAX), ..last });
        sweeps
    }
}

/// Makes the kernel of a checked model, given a way to make that of a model with no stages.
pub fn with_stages<E>(
    model: &Model,
    safepoint: Safepoint,
    mut load: impl FnMut(&Model) -> Result<Arc<dyn Kernel>, E>,
) -> Result<Arc<dyn Kernel>, E> {
    let Some(plan) = model.stages.clone() else { return load(model) };
    let mut stages = model.sweeps().iter().map(load).collect::<Result<Vec<_>, E>>()?;
    let last = stages.pop().expect("every model has an aggregate");
    Ok(Arc::new(Staged { plan, stages, last, state_bytes: model.state.bytes(), safepoint }))
}

struct Staged {
    plan: Stages,
    stages: Vec<Arc<dyn Kernel>>,
    /// The trigger and the aggregate.
    last: Arc<dyn Kernel>,
    state_bytes: usize,
    safepoint: Safepoint,
}

#[derive(Clone, Copy)]
enum Written {
    All,
    Scratch,
}

impl Staged {
    /// Runs `substeps` substeps, but gives the last sweep and its input to `finish`. `margin` is how
    /// far they read in all. `written` says what the sweeps before the last may change.
    fn run<T>(
        &self,
        input: &Input<'_>,
        (substeps, mut margin): (u32, Margin),
        written: Written,
        finish: impl FnOnce(&Input<'_>) -> Result<T, Failure>,
    ) -> Result<T, Failure> {
        let around = |margin| input.grid.surroundings(&input.region, margin);
        let cell_bytes = self.state_bytes + self.plan.scratch.bytes();
        // A sweep holds its input and its output, and its kernel may copy the input.
        let cells: usize = around(margin).iter().map(Region::volume).sum();
        (self.safepoint)(false, 3 * cells * cell_bytes)?;

        let mut state = input.state.to_vec();
        for substep in 0..substeps {
            if cell_bytes > self.state_bytes {
                let parts = around(margin).into_iter();
                state = parts.map(|it| resized(it, &state, self.state_bytes, cell_bytes)).collect();
            }
            let input = &Input { substep, ..*input };
            state = self.run_stages(0..self.earlier(), input, (state, &mut margin), written)?;
            if substep + 1 < substeps {
                margin = from_fn(|axis| margin[axis] - self.plan.reach.halo()[axis]);
                state = swept(&*self.last, &Input { state: &state, ..*input }, around(margin))?;
                state = self.run_stages(self.later(), input, (state, &mut margin), written)?;
            }
        }
        finish(&Input { substep: substeps - 1, state: &state, ..*input })
    }

    /// The number of stages before the aggregate.
    fn earlier(&self) -> usize {
        self.plan.divided().0.len()
    }

    /// The positions of the stages after it.
    fn later(&self) -> Range<usize> {
        self.earlier()..self.stages.len()
    }

    /// Runs some stages on a `state` that reaches `margin` beyond the input's region, and narrows that.
    fn run_stages(
        &self,
        positions: Range<usize>,
        input: &Input<'_>,
        (mut state, margin): (Vec<Cells>, &mut Margin),
        written: Written,
    ) -> Result<Vec<Cells>, Failure> {
        for (at, stage) in positions.clone().zip(self.plan.modules().skip(positions.start)) {
            *margin = from_fn(|axis| margin[axis] - stage.neighbours[axis]);
            let regions = input.grid.surroundings(&input.region, *margin);
            let sweep = Input { state: &state, observations: &[], ..*input };
            state = Profile::in_stage(at, || swept(&*self.stages[at], &sweep, regions))
                .map_err(|it| in_stage(at + 1, it))?;
            if let Written::Scratch = written {
                state.iter_mut().for_each(|it| *it = overlaid(it, input.state, self.state_bytes));
            }
        }
        Ok(state)
    }

    /// Runs the last aggregate and the stages after it. Only the input's own region is counted in the
    /// statistics, so the cells around it are aggregated apart.
    fn finish(
        &self,
        input: &Input<'_>,
        shards: &[Totals],
    ) -> Result<(Vec<Cells>, Vec<i128>), Failure> {
        let Outcome { cells, statistics } = self.last.step(input, shards)?;
        let mut margin = self.plan.after([0; 3]);
        let around = input.grid.surroundings(&input.region, margin).into_iter();
        let mut state =
            swept(&*self.last, input, around.flat_map(|it| it.uncovered_by([input.region])))?;
        state.push(cells);
        Ok((self.run_stages(self.later(), input, (state, &mut margin), Written::All)?, statistics))
    }

    fn diagnose_after_stages(
        &self,
        input: &Input<'_>,
        written: Written,
    ) -> Result<Vec<u8>, Failure> {
        let margin = self.plan.before(self.plan.reach.read);
        self.run(input, (1, margin), written, |last| self.last.diagnose(last))
    }

    fn kernels(&self) -> impl Iterator<Item = &Arc<dyn Kernel>> {
        self.stages.iter().chain([&self.last])
    }
}

impl Kernel for Staged {
    fn step_into(
        &self,
        input: &Input<'_>,
        shards: &[Totals],
        cells: &mut NewCells<'_>,
    ) -> Result<Vec<i128>, Failure> {
        self.run(
            input,
            (self.plan.substeps, self.plan.whole_reach().neighbours),
            Written::All,
            |last| {
                if self.plan.scratch.0.is_empty() && self.later().is_empty() {
                    return self.last.step_into(last, shards, cells);
                }
                let (wide, statistics) = self.finish(last, shards)?;
                cells.put_whole(resized(input.region, &wide, self.state_bytes, self.state_bytes));
                Ok(statistics)
            },
        )
    }

    fn totals(&self, input: &Input<'_>) -> Result<Totals, Failure> {
        assert_eq!(self.plan.substeps, 1, "the observations of several substeps were divided");
        self.run(input, (1, self.plan.substep_halo()), Written::All, |last| self.last.totals(last))
    }

    fn diagnose(&self, input: &Input<'_>) -> Result<Vec<u8>, Failure> {
        self.diagnose_after_stages(input, Written::All)
    }

    fn diagnose_analysis(&self, input: &Input<'_>) -> Result<Vec<u8>, Failure> {
        match self.plan.scratch.0.is_empty() {
            true => self.last.diagnose(input),
            false => self.diagnose_after_stages(input, Written::Scratch),
        }
    }

    fn memory_bytes(&self) -> usize {
        self.kernels().map(|kernel| kernel.memory_bytes()).sum()
    }

    fn release_workspaces(&self) {
        self.kernels().for_each(|kernel| kernel.release_workspaces());
    }
}

/// The new cells of some regions.
fn swept(
    kernel: &dyn Kernel,
    input: &Input<'_>,
    regions: impl IntoIterator<Item = Region>,
) -> Result<Vec<Cells>, Failure> {
    let step = |region| kernel.step(&Input { region, ..*input }, &[]).map(|it| it.cells);
    regions.into_iter().map(step).collect()
}

/// The cells of `region`, each with its first `kept_bytes` from `parts` and then zeros.
fn resized(region: Region, parts: &[Cells], kept_bytes: usize, cell_bytes: usize) -> Cells {
    filled(region, vec![0; region.volume() * cell_bytes], parts, kept_bytes)
}

/// The same cells, each with its first `kept_bytes` from `parts`.
fn overlaid(cells: &Cells, parts: &[Cells], kept_bytes: usize) -> Cells {
    filled(cells.region(), cells.bytes().to_vec(), parts, kept_bytes)
}

fn filled(region: Region, mut bytes: Vec<u8>, parts: &[Cells], kept_bytes: usize) -> Cells {
    assert!(region.is_covered_by(parts.iter().map(Cells::region)), "the state lacks {region}");
    let cell_bytes = bytes.len() / region.volume();
    for part in parts {
        let Some(shared) = part.region().intersect(&region) else { continue };
        for (first, run) in part.runs(shared) {
            let targets = bytes[region.index_of(first) * cell_bytes..].chunks_exact_mut(cell_bytes);
            let pairs = run.chunks_exact(part.cell_bytes()).zip(targets);
            match kept_bytes {
                4..8 => pairs.for_each(|(from, to)| copy_ends::<4>(from, to, kept_bytes)),
                8..16 => pairs.for_each(|(from, to)| copy_ends::<8>(from, to, kept_bytes)),
                16..=32 => pairs.for_each(|(from, to)| copy_ends::<16>(from, to, kept_bytes)),
                _ => pairs
                    .for_each(|(from, to)| to[..kept_bytes].copy_from_slice(&from[..kept_bytes])),
            }
        }
    }
    Cells::new(region, bytes)
}

/// Copies from `N` to twice as many bytes. A call of `memcpy` would take several times as long.
#[inline(always)]
fn copy_ends<const N: usize>(from: &[u8], to: &mut [u8], bytes: usize) {
    for start in [0, bytes - N] {
        to[start..][..N].copy_from_slice(&from[start..][..N]);
    }
}

/// A stage's kernel runs it as an aggregate, and names it so.
fn in_stage(number: usize, failure: Failure) -> Failure {
    let message = failure.message.replacen("the aggregate", &format!("stage {number}"), 1);
    Failure { message, ..failure }
}
