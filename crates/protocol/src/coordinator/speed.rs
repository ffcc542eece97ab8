//! One node's speed, from noisy samples of it.
//!
//! A new speed moves blocks, so it is believed only where noise cannot explain it. A node that is
//! given too much holds up everybody, while one that is given too little wastes only itself: so a
//! speed falls readily and rises slowly. A collapse is believed at once.

use std::collections::VecDeque;

/// A speed is the mean of this many samples at least and at most.
const SAMPLES: [usize; 2] = [4, 12];
/// It is believed if its logarithm has moved by this many standard errors, and by this much.
const STANDARD_ERRORS: f64 = 4.0;
const LEAST_CHANGE: f64 = 0.3;
/// A change by less than this factor may be a neighbour's passing load. It must last for this many
/// samples if it is a fall, and this many if it is a rise.
const PRESSING: f64 = 2.0;
const LASTING_SAMPLES: [u32; 2] = [30, 60];
/// Waiting for one node costs more, the more there are to wait, and relieving it does not. So a
/// fall need only last for this many samples of all nodes together, and at least this many each.
const FALL_IN_ALL_SAMPLES: u32 = 2000;
const FALL_LEAST_SAMPLES: u32 = 6;
/// A node has collapsed if two samples in a row are below this share of its speed; or the second
/// share, while it is also moving data.
const COLLAPSE: [f64; 2] = [0.2, 0.15];

/// What one node's samples are judged by.
#[derive(Clone, Copy)]
pub(super) struct Company {
    pub nodes: usize,
    /// The usual node's.
    pub noise: f64,
}

#[derive(Default)]
pub(super) struct Speed {
    /// The logarithm of what is believed.
    believed: f64,
    /// The logarithms of recent steady samples.
    samples: VecDeque<f64>,
    /// For how many samples in a row their mean has been well below what is believed, and above.
    streaks: [u32; 2],
    /// The last sample, if it was a collapse.
    pub suspicion: Option<f64>,
    pub collapsed: bool,
}

impl Speed {
    pub fn at(speed: f64) -> Speed {
        Speed { believed: speed.ln(), ..Speed::default() }
    }

    /// As a multiple of a typical node's.
    pub fn get(&self) -> f64 {
        self.believed.exp()
    }

    pub fn is_collapse(&self, sample: f64, is_steady: bool) -> bool {
        sample < self.get() * COLLAPSE[usize::from(!is_steady)]
    }

    pub fn learn(&mut self, sample: f64, is_steady: bool) {
        let is_collapse = self.is_collapse(sample, is_steady);
        let earlier = std::mem::replace(&mut self.suspicion, is_collapse.then_some(sample));
        if let Some(earlier) = earlier.filter(|_| is_collapse) {
            *self = Speed { collapsed: true, ..Speed::at(sample.max(earlier)) };
        } else if is_steady && !is_collapse {
            self.collapsed = false;
            self.samples.push_back(sample.ln());
            self.samples.drain(..self.samples.len().saturating_sub(SAMPLES[1]));
            let change = self.mean().map_or(0.0, |mean| mean - self.believed);
            for (streak, change) in self.streaks.iter_mut().zip([-change, change]) {
                *streak = if change > LEAST_CHANGE / 2.0 { *streak + 1 } else { 0 };
            }
        }
    }

    /// The standard deviation of its samples, if there are enough.
    pub fn noise(&self) -> Option<f64> {
        let mean = self.mean()?;
        let squares: f64 = self.samples.iter().map(|sample| (sample - mean).powi(2)).sum();
        Some((squares / (self.samples.len() - 1) as f64).sqrt())
    }

    /// Whether a revision would be a large one.
    pub fn is_pressing(&self, company: Company) -> bool {
        self.change(company).is_some_and(|change| change.abs() > PRESSING.ln())
    }

    /// Believes its samples if they leave no doubt, and says whether it did.
    pub fn revise(&mut self, company: Company) -> bool {
        let Some(new) = self.change(company).map(|change| self.believed + change) else {
            return false;
        };
        (self.believed, self.streaks) = (if new.abs() < LEAST_CHANGE { 0.0 } else { new }, [0; 2]);
        true
    }

    fn change(&self, company: Company) -> Option<f64> {
        let change = self.mean()? - self.believed;
        let error = company.noise / (self.samples.len() as f64).sqrt();
        let is_clear = change.abs() > LEAST_CHANGE.max(STANDARD_ERRORS * error);
        let [fall, rise] = LASTING_SAMPLES;
        let fall = (FALL_IN_ALL_SAMPLES / company.nodes as u32).clamp(FALL_LEAST_SAMPLES, fall);
        let has_lasted = self.streaks[0] >= fall || self.streaks[1] >= rise;
        (is_clear && (has_lasted || change.abs() > PRESSING.ln())).then_some(change)
    }

    fn mean(&self) -> Option<f64> {
        let count = self.samples.len();
        (count >= SAMPLES[0]).then(|| self.samples.iter().sum::<f64>() / count as f64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Takes in `sample` this many times, and gives the number of revisions.
    fn run(speed: &mut Speed, sample: f64, times: usize) -> usize {
        run_among(16, speed, sample, times)
    }

    fn run_among(nodes: usize, speed: &mut Speed, sample: f64, times: usize) -> usize {
        let revised = |_: &usize| {
            speed.learn(sample, true);
            speed.revise(Company { nodes, noise: 0.1 })
        };
        (0..times).filter(revised).count()
    }

    #[test]
    fn a_machine_whose_neighbour_comes_and_goes_is_left_alone() {
        let mut speed = Speed::default();
        let revisions: usize =
            (0..10).map(|_| run(&mut speed, 0.6, 15) + run(&mut speed, 1.0, 15)).sum();
        assert_eq!(revisions, 0);
    }

    #[test]
    fn a_small_change_is_believed_once_it_has_lasted_and_a_fall_sooner() {
        let mut speed = Speed::default();
        let [fall, rise] = LASTING_SAMPLES.map(|least| SAMPLES[1] + least as usize);
        assert_eq!(run(&mut speed, 0.6, fall), 1);
        assert_eq!(run(&mut speed, 1.0, fall), 0);
        run(&mut speed, 1.0, rise - fall);
        assert_eq!(speed.get(), 1.0);
    }

    #[test]
    fn among_many_nodes_a_fall_is_believed_sooner_and_a_rise_is_not() {
        let mut speed = Speed::default();
        assert_eq!(run_among(400, &mut speed, 0.6, SAMPLES[1]), 1);
        assert_eq!(run_among(400, &mut speed, 1.0, LASTING_SAMPLES[0] as usize), 0);
    }

    #[test]
    fn a_collapse_takes_two_samples_and_its_end_few_more() {
        let mut speed = Speed::default();
        run(&mut speed, 0.1, 1);
        assert!(!speed.collapsed);
        run(&mut speed, 0.1, 1);
        assert!(speed.collapsed && speed.get() < 0.11);
        run(&mut speed, 1.0, SAMPLES[0]);
        assert_eq!(speed.get(), 1.0);
    }
}
