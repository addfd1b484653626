//! Adapters that carry GOOSE, UDP and TCP devices over flows.
