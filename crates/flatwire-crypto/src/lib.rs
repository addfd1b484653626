//! The Noise KK handshake and AES-256-GCM keys that links and end-to-end sessions share.
