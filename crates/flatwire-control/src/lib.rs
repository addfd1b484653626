//! Control messages, their transport, link state and the planner agent, without I/O.
