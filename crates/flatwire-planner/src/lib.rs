//! The replicated admission service.
