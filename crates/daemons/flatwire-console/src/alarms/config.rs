//! The file that lists the receivers of the alarms.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use axum::http::uri::Authority;
use serde::Deserialize;

const MAX_RECEIVER_COUNT: usize = 16;

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct AlarmConfig {
    #[serde(default)]
    pub syslog: Vec<SyslogReceiver>,
    pub snmp: Option<SnmpConfig>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct SyslogReceiver {
    pub address: Address,
    #[serde(default)]
    pub transport: Transport,
}

#[derive(Clone, Copy, Default, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Transport {
    #[default]
    Tcp,
    Udp,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct SnmpConfig {
    pub addresses: Vec<Address>,
    #[serde(with = "hex")]
    pub engine_id: Vec<u8>,
    pub user: String,
    #[serde(default)]
    pub authentication: Authentication,
    pub authentication_password: String,
    pub privacy_password: String,
    /// Keeps `snmpEngineBoots`.
    #[serde(default = "get_default_state_file")]
    pub state_file: PathBuf,
}

#[derive(Clone, Copy, Default, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Authentication {
    Sha1,
    #[default]
    Sha256,
    Sha512,
}

fn get_default_state_file() -> PathBuf {
    "/var/lib/flatwire-console/snmp-engine-boots".into()
}

/// `HOST:PORT`. The name is resolved again for each connection, and for datagrams every few seconds.
#[derive(Deserialize)]
#[serde(try_from = "String")]
pub(super) struct Address(pub String);

impl TryFrom<String> for Address {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        match text.parse::<Authority>().ok().and_then(|authority| authority.port_u16()) {
            Some(1..) => Ok(Self(text)),
            _ => Err(format!("address {text:?} is not HOST:PORT")),
        }
    }
}

impl AlarmConfig {
    pub(super) fn read(path: &Path) -> anyhow::Result<Self> {
        let config: Self = flatwire_config::file::read_toml(path)?;
        let snmp_count = config.snmp.as_ref().map_or(0, |snmp| snmp.addresses.len());
        ensure!(
            config.syslog.len() + snmp_count <= MAX_RECEIVER_COUNT,
            "{}: the receivers exceed the limit of {MAX_RECEIVER_COUNT}",
            path.display()
        );
        if config.snmp.is_some() {
            flatwire_text::check_secret_permissions(path).context("the file has passwords")?;
        }
        Ok(config)
    }
}
