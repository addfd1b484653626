//! The version gate, which lets adjacent releases run in one network.
//!
//! [`Network::cluster_version`](crate::Network::cluster_version) selects every format that crosses
//! processes or is stored, and every rule by which a planner applies a log entry. A release supports the
//! latest version of its predecessor, and at most one later version. It **reads** all that it supports, and
//! **writes and applies** the one in effect. The version is raised only once every relay, planner and gateway
//! supports the next, and is never lowered. Nodes learn of that at different times, so each message and
//! each stored value must identify its own format: a reader never consults the version in effect.
//!
//! # Adding a gated change
//!
//! | Boundary | Method | Code for the previous version |
//! |---|---|---|
//! | Link handshake and cells | A handshake proves its version, and a relay accepts none below the one in effect | `flatwire_proto::handshake_suite` |
//! | Control, peer and Raft messages, log entries | Append an enum variant, and send it only from the new version on. Never change an existing variant | Beside the sender |
//! | Results of applying a log entry | Append a command, or test the ledger's version | `ledger::previous_version` of the planner |
//! | Ledger images and backups | Mark a new field with [`since_5`]. An image states its version | `storage::format` of the planner |
//! | Network file | The same, also in the file's own types. `Network::validate` refuses a new enum variant in an earlier version. The version selects the format | `flatwire_config::format` |
//! | Management replies between relays | [`since_5`]. The request states the version of the reply | `management::peer` of the relay |
//! | Planner socket | The first byte of a connection | `flatwire_config::planner_socket` |
//! | Attachment | A new ALPN name. Both ends keep the previous one for a release | |
//! | Client API | A new protobuf field. Send a new kind of request or event only to a peer that has announced it in `Attach` or `Attached` | |
//! | Management API, event log | JSON with a new command, or a new optional field. Write a new value of an enum only from the new version on | |
//! | Gateway messages and heartbeats | A new kind of message, sent only once `ServicePage` has the new version | |
//! | Gateway handover | A new prefix. Both gateways keep the previous one for a release | `handover` of the gateway |
//!
//! The tests named `recorded_formats` fail on any change that is not gated. When a release raises
//! [`ClusterVersion::OLDEST`], it deletes the code that writes earlier versions. The code that reads
//! stored data stays.

use std::cell::Cell;
use std::fmt;

use serde::{Deserialize, Serialize};

/// A set of formats and ledger rules.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct ClusterVersion(pub u32);

thread_local! {
    static ENCODING: Cell<ClusterVersion> = const { Cell::new(ClusterVersion::LATEST) };
}

impl ClusterVersion {
    /// The version of every network that release 0.10.0 or an earlier one has signed.
    pub const V1: Self = Self(1);
    /// Added by release 0.11.0.
    pub const V2: Self = Self(2);
    /// Added by release 0.12.0.
    pub const V3: Self = Self(3);
    /// Added by release 0.13.0.
    pub const V4: Self = Self(4);
    /// Added by release 0.14.0.
    pub const V5: Self = Self(5);
    /// The earliest version that this release runs.
    pub const OLDEST: Self = Self::V1;
    /// The latest version that the previous release runs, and so the last from which a node can return to it.
    pub const LATEST_OF_PREVIOUS_RELEASE: Self = Self::V5;
    /// The latest version that this release runs, and that of a new network.
    pub const LATEST: Self = Self::V5;

    /// Returns the version of an encoding that states none.
    pub fn get_implied() -> Self {
        Self::V1
    }

    /// Iterates over this version and the later ones that this release runs.
    pub fn iter_to_latest(self) -> impl DoubleEndedIterator<Item = Self> + Clone {
        (self.0..=Self::LATEST.0).map(Self)
    }

    /// Runs `convert`, in which serde omits the fields that later versions have added. Outside such a
    /// call, the encoding is that of [`Self::LATEST`].
    pub fn with_encoding<T>(self, convert: impl FnOnce() -> T) -> T {
        struct Guard(ClusterVersion);
        impl Drop for Guard {
            fn drop(&mut self) {
                ENCODING.set(self.0);
            }
        }
        let _guard = Guard(ENCODING.replace(self));
        convert()
    }
}

impl Default for ClusterVersion {
    fn default() -> Self {
        Self::LATEST
    }
}

impl fmt::Display for ClusterVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

macro_rules! define_field_gate {
    ($(#[$attribute:meta])* $name:ident, $version:ident) => {
        $(#[$attribute])*
        pub mod $name {
            use serde::de::Error;
            use serde::{Deserialize, Deserializer};

            use super::{ClusterVersion, ENCODING};

            /// For `skip_serializing_if`.
            pub fn is_omitted<T>(_: &T) -> bool {
                ENCODING.get() < ClusterVersion::$version
            }

            /// For `deserialize_with`. A text of an earlier version may not have the key, which no signature would cover.
            pub fn deserialize<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
                input: D,
            ) -> Result<T, D::Error> {
                match (is_omitted(&()), input.is_human_readable()) {
                    (false, _) => T::deserialize(input),
                    (true, false) => Ok(T::default()),
                    (true, true) => Err(D::Error::custom(format_args!(
                        "this key requires cluster_version {}",
                        ClusterVersion::$version
                    ))),
                }
            }
        }
    };
}

define_field_gate! {
    /// Marks a field that [`ClusterVersion::V2`] has added, like [`since_3`].
    since_2, V2
}

define_field_gate! {
    /// Marks a field that [`ClusterVersion::V3`] has added. In an earlier
    /// [encoding](ClusterVersion::with_encoding) it takes no byte, and is read as its default.
    ///
    /// ```
    /// use flatwire_model::{ClusterVersion, since_3};
    ///
    /// #[derive(serde::Serialize, serde::Deserialize)]
    /// struct Counters {
    ///     sent_count: u8,
    ///     #[serde(default, skip_serializing_if = "since_3::is_omitted", deserialize_with = "since_3::deserialize")]
    ///     lost_count: u8,
    /// }
    ///
    /// let encode = || postcard::to_vec(&Counters { sent_count: 7, lost_count: 9 }).unwrap();
    /// assert_eq!(ClusterVersion::V2.with_encoding(encode), [7]);
    /// assert_eq!(ClusterVersion::V3.with_encoding(encode), [7, 9]);
    /// ```
    since_3, V3
}

define_field_gate! {
    /// Marks a field that [`ClusterVersion::V4`] has added, like [`since_3`].
    since_4, V4
}

define_field_gate! {
    /// Marks a field that [`ClusterVersion::V5`] has added, like [`since_3`].
    since_5, V5
}

/// Like [`since_2::deserialize`], with [`ClusterVersion::get_implied`] as the default.
pub(crate) fn deserialize_version<'de, D: serde::Deserializer<'de>>(
    input: D,
) -> Result<ClusterVersion, D::Error> {
    match since_2::is_omitted(&()) {
        true => Ok(ClusterVersion::get_implied()),
        false => ClusterVersion::deserialize(input),
    }
}

/// A node's release, and the cluster versions that it runs. Every release reads this encoding, so it never changes.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Release {
    /// Such as `0.11.0`.
    pub name: String,
    /// Its [`ClusterVersion::OLDEST`].
    pub oldest_cluster_version: ClusterVersion,
    /// Its [`ClusterVersion::LATEST`].
    pub latest_cluster_version: ClusterVersion,
}

impl Release {
    /// Returns the release of this program.
    pub fn get_local() -> Self {
        Self {
            name: env!("CARGO_PKG_VERSION").to_owned(),
            oldest_cluster_version: ClusterVersion::OLDEST,
            latest_cluster_version: ClusterVersion::LATEST,
        }
    }

    /// Returns whether the node runs `version`.
    pub fn supports_version(&self, version: ClusterVersion) -> bool {
        (self.oldest_cluster_version..=self.latest_cluster_version).contains(&version)
    }
}

impl fmt::Display for Release {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { name, oldest_cluster_version: oldest, latest_cluster_version: latest } = self;
        match oldest == latest {
            true => write!(formatter, "{name} (cluster version {latest})"),
            false => write!(formatter, "{name} (cluster versions {oldest} to {latest})"),
        }
    }
}
