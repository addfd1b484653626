//! Independent checkers for captures and histories.
