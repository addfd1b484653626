//! The gRPC API definition and the client library.
