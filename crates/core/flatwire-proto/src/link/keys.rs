//! When a link starts handshakes, how their messages travel, and when keys change.

use flatwire_model::{NS_PER_MS, NS_PER_S};

use super::Link;
use crate::event_queue::EventQueue;
use crate::key_exchange::{HandshakeMessage, KeyAction, KeyRequest, OutgoingHandshake};
use crate::session::{KeyRole, Session};
use crate::wire::link_message::LinkMessage;
use crate::{ForwarderEvent, KeyExchangeEvent};

const REKEY_INTERVAL_NS: u64 = 120 * NS_PER_S;
const ADVANCED_REKEY_INTERVAL_NS: u64 = 5 * NS_PER_S;
const REKEY_RETRY_NS: u64 = NS_PER_S;
const CONNECT_RETRY_NS: u64 = 40 * NS_PER_MS;
/// Time that a new session gets, beyond three round trips, before another handshake starts.
const CONFIRMATION_TIMEOUT_NS: u64 = 200 * NS_PER_MS;
/// Caps the public-key work that replayed handshake cells can cause.
const MIN_READ_INTERVAL_NS: u64 = 10 * NS_PER_MS;
/// A session with an outdated suite or static key of the neighbor lasts for the rekey that replaces it: this
/// time and [`OUTDATED_SESSION_REPLY_COUNT`] round trips, in which an initiator tries six suites.
const OUTDATED_SESSION_TIMEOUT_NS: u64 = 3 * NS_PER_S;
const OUTDATED_SESSION_REPLY_COUNT: u64 = 12;

#[derive(Debug, Default)]
pub(crate) struct HandshakeState {
    rekey_ns: u64,
    /// The session expires soon at one end, so a failed initiation is repeated after a round trip.
    is_session_outdated: bool,
    retry_ns: u64,
    next_read_ns: u64,
    /// A message that waits for a cell of its own.
    pub pending_cell: Option<OutgoingHandshake>,
    /// The previous message found no spare cell before this retry replaced it.
    pub is_urgent: bool,
}

impl HandshakeState {
    /// Starts the rekey of an outdated session.
    pub(super) fn request_rekey(&mut self) {
        (self.rekey_ns, self.is_session_outdated) = (0, true);
    }
}

impl Link {
    pub(crate) fn handle_key_action(
        &mut self,
        now_ns: u64,
        action: KeyAction,
        events: &mut EventQueue,
    ) {
        match action {
            KeyAction::Send(handshake) if self.is_bidirectional() => {
                self.queue.push_link_message(&LinkMessage::Handshake(handshake.message));
            }
            KeyAction::Send(handshake) => {
                self.handshake.is_urgent = self.handshake.pending_cell.replace(handshake).is_some();
            }
            KeyAction::Install(KeyRole::Current, session) => {
                self.handshake.rekey_ns = now_ns + REKEY_INTERVAL_NS;
                self.handshake.is_session_outdated = false;
                self.handshake.retry_ns =
                    now_ns + 3 * self.config.compute_reply_time_ns() + CONFIRMATION_TIMEOUT_NS;
                self.activate_session(session, events);
            }
            KeyAction::AdvanceRekey => {
                self.handshake.rekey_ns = now_ns + ADVANCED_REKEY_INTERVAL_NS
            }
            KeyAction::Install(role, session) => self.set_session(role, Some(session), events),
            KeyAction::SetStaticKeys { handshake_keys, has_new_requirement } => {
                // The neighbor may need the session to fetch the version, so a new local key does not end it.
                if has_new_requirement {
                    let replies_ns =
                        OUTDATED_SESSION_REPLY_COUNT * self.config.compute_reply_time_ns();
                    self.sessions.limit_lifetime(now_ns + OUTDATED_SESSION_TIMEOUT_NS + replies_ns);
                    self.handshake = HandshakeState::default();
                    self.handshake.request_rekey();
                }
                self.handshake.pending_cell = None;
                self.set_session(KeyRole::Handshake, Some(handshake_keys), events);
                self.expire_sessions(now_ns, events);
            }
        }
    }

    /// Expires sessions and requests a handshake when one is due.
    pub(super) fn update_keys(&mut self, now_ns: u64, events: &mut EventQueue) {
        self.expire_sessions(now_ns, events);
        if now_ns < self.handshake.retry_ns {
            return;
        }
        if !self.config.is_initiator {
            if self.sessions.get_session(KeyRole::Current).is_some_and(Session::is_expiring)
                && self.is_bidirectional()
            {
                self.handshake.retry_ns = now_ns + REKEY_RETRY_NS;
                self.queue.push_link_message(&LinkMessage::RekeyRequest);
            }
            return;
        }
        let retry_interval_ns = match self.is_bidirectional() {
            true if now_ns < self.handshake.rekey_ns => return,
            true if self.handshake.is_session_outdated => {
                CONNECT_RETRY_NS.max(self.config.compute_reply_time_ns()).min(REKEY_RETRY_NS)
            }
            true => REKEY_RETRY_NS,
            false => CONNECT_RETRY_NS.max(4 * self.config.schedule.period_ns()),
        };
        self.handshake.retry_ns = now_ns + retry_interval_ns;
        self.push_key_request(KeyRequest::Initiate { retry_interval_ns }, events);
    }

    /// Ends the outdated sessions at their timeout, or at once if the link has no traffic that they could preserve.
    fn expire_sessions(&mut self, now_ns: u64, events: &mut EventQueue) {
        let time_ns = if self.is_bidirectional() { now_ns } else { u64::MAX };
        while let Some(session) = self.sessions.take_expired(time_ns) {
            self.push_key_request(KeyRequest::Free(session), events);
        }
    }

    /// Starts the link again under a new boot identifier, because the neighbor has acknowledged a cell that
    /// was not sent yet. This relay has resumed from a memory snapshot, and its cells count as replays.
    pub(super) fn restart_link(&mut self, events: &mut EventQueue) {
        for role in [KeyRole::Current, KeyRole::Previous, KeyRole::Next] {
            self.set_session(role, None, events);
        }
        self.clear_peer();
        (self.peer_boot_id, self.handshake) = Default::default();
        self.push_key_request(KeyRequest::ReplaceBootId, events);
    }

    pub(super) fn handle_handshake_message(
        &mut self,
        now_ns: u64,
        message: HandshakeMessage,
        events: &mut EventQueue,
    ) {
        if now_ns >= self.handshake.next_read_ns {
            self.handshake.next_read_ns = now_ns + MIN_READ_INTERVAL_NS;
            self.push_key_request(KeyRequest::Read(message), events);
        }
    }

    /// Handles the proof that the neighbor sends with the session [`KeyRole::Next`].
    pub(super) fn confirm_session(&mut self, events: &mut EventQueue) {
        if let Some(session) = self.sessions.replace_session(KeyRole::Next, None) {
            self.activate_session(session, events);
        }
    }

    fn activate_session(&mut self, session: Box<Session>, events: &mut EventQueue) {
        self.statistics.handshakes += 1;
        self.handshake.pending_cell = None;
        if self.peer_boot_id.replace(session.peer_boot_id) != Some(session.peer_boot_id) {
            // The neighbor restarted, so its clock and cell indices are unrelated to the old ones.
            self.clear_peer();
            self.set_session(KeyRole::Previous, None, events);
        } else if self.sessions.get_session(KeyRole::Previous).is_none() {
            let confirmed = self.sessions.replace_session(KeyRole::Current, None);
            self.set_session(KeyRole::Previous, confirmed, events);
        }
        self.set_session(KeyRole::Current, Some(session), events);
    }

    pub(super) fn set_session(
        &mut self,
        role: KeyRole,
        session: Option<Box<Session>>,
        events: &mut EventQueue,
    ) {
        if let Some(displaced) = self.sessions.replace_session(role, session) {
            self.push_key_request(KeyRequest::Free(displaced), events);
        }
    }

    fn push_key_request(&self, request: KeyRequest, events: &mut EventQueue) {
        events
            .push_event(ForwarderEvent::KeyExchange(KeyExchangeEvent { port: self.port, request }));
    }
}
