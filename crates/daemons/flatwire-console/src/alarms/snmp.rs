//! Notifications as authenticated and encrypted SNMPv3 traps of `packaging/snmp/FLATWIRE-MIB.txt`.

use std::convert::Infallible;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Instant;

use anyhow::Context;
use async_snmp::v3::{AuthoritativeEngine, PersistedAuthoritativeEngine};
use async_snmp::{
    AuthProtocol, Candidate, ClientBuilder, Oid, PrivProtocol, RequestRegistration, Transport,
    UsmConfig, Value, VarBind,
};
use bytes::Bytes;
use flatwire_config::file::replace_file;
use jiff::Timestamp;
use parking_lot::Mutex;

use super::config::{Address, Authentication, SnmpConfig};
use super::datagrams::DatagramSender;
use super::{Alarm, Queue, wait_for_retry};

/// `flatwireMIB`.
const ROOT_OID: [u32; 10] = [1, 3, 6, 1, 4, 1, 8072, 9999, 9999, 7460];
/// The limit of a `FlatwireText`.
const MAX_TEXT_BYTES: usize = 255;
/// The start of 2026. The seconds since then fit `snmpEngineBoots` until 2094.
const BOOTS_EPOCH_S: i64 = 1_767_225_600;

/// Keeps the latest trap that the library has encoded, so that a [`DatagramSender`] can select its address.
#[derive(Clone, Default)]
struct TrapBuffer(Arc<Mutex<Vec<u8>>>);

impl Transport for TrapBuffer {
    async fn send(&self, data: &[u8]) -> async_snmp::Result<()> {
        *self.0.lock() = data.to_vec();
        Ok(())
    }

    async fn request_with<T, F>(
        &self,
        _: &[u8],
        _: RequestRegistration,
        _: F,
    ) -> async_snmp::Result<T>
    where
        T: Send,
        F: FnMut(Bytes, SocketAddr) -> async_snmp::Result<Candidate<T>> + Send,
    {
        Err(async_snmp::Error::Config("a trap has no response".into()).into())
    }

    fn peer_addr(&self) -> SocketAddr {
        (Ipv4Addr::UNSPECIFIED, 0).into()
    }

    fn local_addr(&self) -> SocketAddr {
        self.peer_addr()
    }

    fn is_reliable(&self) -> bool {
        false
    }
}

pub(super) struct TrapSender {
    address: String,
    client: async_snmp::Client<TrapBuffer>,
    buffer: TrapBuffer,
}

pub(super) fn create_senders(config: SnmpConfig) -> anyhow::Result<Vec<TrapSender>> {
    let protocol = match config.authentication {
        Authentication::Sha1 => AuthProtocol::Sha1,
        Authentication::Sha256 => AuthProtocol::Sha256,
        Authentication::Sha512 => AuthProtocol::Sha512,
    };
    let user = UsmConfig::new(config.user.clone())
        .auth_priv(
            protocol,
            &config.authentication_password,
            PrivProtocol::Aes128,
            &config.privacy_password,
        )
        .context("snmp: invalid authentication_password or privacy_password")?;
    let engine = start_engine(&config)?;
    let create_sender = |Address(address)| {
        let (builder, buffer) = (ClientBuilder::new(user.clone()), TrapBuffer::default());
        let client = builder
            .local_authoritative_engine(engine.clone())
            .build_with_transport(buffer.clone())?;
        Ok(TrapSender { address, client, buffer })
    };
    config.addresses.into_iter().map(create_sender).collect()
}

/// A receiver silently drops each trap with a lower count of boots than it has seen. The count therefore
/// exceeds both the stored one and the wall clock's seconds, and survives the loss of either.
fn start_engine(config: &SnmpConfig) -> anyhow::Result<AuthoritativeEngine> {
    let path = config.state_file.clone();
    let stored_count =
        std::fs::read_to_string(&path).ok().and_then(|text| text.trim().parse().ok());
    let clock_count =
        (Timestamp::now().as_second() - BOOTS_EPOCH_S).clamp(1, i64::from(i32::MAX) - 2) as u32;
    let previous = PersistedAuthoritativeEngine::new(
        config.engine_id.clone(),
        clock_count.max(stored_count.unwrap_or(0)),
    );
    let store_count = move |state: &PersistedAuthoritativeEngine| {
        replace_file(&path, state.engine_boots().to_string().as_bytes())
    };
    AuthoritativeEngine::restart(previous.context("snmp: invalid engine_id")?, store_count)
        .context("snmp: cannot write state_file")
}

fn create_oid(suffix: &[u32]) -> Oid {
    Oid::from_slice(&[&ROOT_OID, suffix].concat())
}

impl TrapSender {
    pub(super) async fn send_notifications(self, mut queue: Queue) -> Infallible {
        let (start, mut sender) = (Instant::now(), DatagramSender::new(&self.address));
        loop {
            let (action, alarm) = queue.take_next().await;
            for attempt_index in 0.. {
                // A receiver drops a trap that was encoded over 150 s ago.
                let send_trap = async {
                    let uptime_ticks = (start.elapsed().as_millis() / 10) as u32;
                    let oid = create_oid(&[0, action as u32]);
                    self.client.send_trap(&oid, uptime_ticks, list_variables(&alarm)).await?;
                    let trap = std::mem::take(&mut *self.buffer.0.lock());
                    anyhow::Ok(sender.send_datagram(&trap).await?)
                };
                match send_trap.await {
                    Ok(()) => break,
                    Err(error) => wait_for_retry(attempt_index, &self.address, error).await,
                }
            }
        }
    }
}

fn list_variables(alarm: &Alarm) -> Vec<VarBind> {
    let texts =
        [&alarm.kind, &alarm.source, &alarm.subject, &alarm.detail, &format!("{:.3}", alarm.time)];
    let texts = texts.map(|text| Value::from(&text[..text.floor_char_boundary(MAX_TEXT_BYTES)]));
    let values =
        [Value::Gauge32(alarm.id), Value::Integer(alarm.severity as i32)].into_iter().chain(texts);
    (1..)
        .zip(values)
        .map(|(index, value)| VarBind::new(create_oid(&[1, index, 0]), value))
        .collect()
}
