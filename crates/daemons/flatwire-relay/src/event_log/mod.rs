//! The durable, bounded record of trip outcomes, admissions, changes and circuit states in a relay's state directory.

mod circuit_states;
mod early_acknowledgements;
mod entry;
mod lines;
mod padding;
mod query;
mod recent_failures;
mod recorded_legs;
mod recorder;
mod repeats;
mod run_marker;
mod segments;
mod stored_circuits;
mod stored_failures;
mod trip;
mod writer;

pub use self::entry::{EventKind, EventRow, EventStream};
pub use self::query::{EventCursor, EventPage, EventQuery, read_event_page};
pub(crate) use self::recorder::Recorder;
pub(crate) use self::writer::{WriterGuard, start_writer};
