//! Verdicts, figures and plots for the output directory of a run.
