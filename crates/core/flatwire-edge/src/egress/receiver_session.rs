//! The rules by which an endpoint's two homes agree on its receiver, without I/O or timers.
//!
//! Each home stores the highest-ranked session that has subscribed there. A session with a higher rank
//! *fences* the stored one: the home tells that one, and stops serving it. The homes also query each other,
//! and each fences its own session if the other's outranks it.
//!
//! Two homes cannot tell a partition from a crash, so each may serve a different session for a long time.
//! These invariants keep a message from being taken twice even then. `model.rs` checks them.
//!
//! 1. The homes never have two different sessions in [`ReceiverState::Confirmed`]. A session enters that
//!    state only with evidence, from after its subscription, that the other home had no other session
//!    connected. The other home gives that evidence only after it has left that state itself.
//! 2. A message that goes to both homes reaches only a confirmed session. To reach any other, the sender
//!    names one home, and no copy goes to the other.
//! 3. A receiver neither takes nor fails a message through a home unless the message originated after that
//!    home's [`ReceiverSession::exclusive_ns`]. The client library enforces this one.

#[cfg(test)]
mod model;

use flatwire_flow::api::{RelayEvent, SessionKind, SessionRank, Verdict};
use flatwire_flow::timers::MAX_REPORT_DELAY_NS;

use crate::ConnectionId;
use crate::peer::OtherReceiver;

/// What a home knows about rivals of its session at the other home, and thus which messages it passes on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) enum ReceiverState {
    /// No session has subscribed since this relay started.
    #[default]
    Vacant,
    /// The other home has not answered. The session gets the messages that name this home.
    Unconfirmed,
    /// The other home has served a rival since the session started. The session gets no message.
    Contested,
    /// Like `Contested`, but the other home is out of reach. The session gets the messages that name this home.
    ContestedWithoutPath,
    /// The other home has served no rival after `since_ns`. The session also gets the messages from then
    /// on that go to both homes.
    Confirmed { since_ns: u64 },
}

/// What the egress must do after an input.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Action {
    SendEvent(ConnectionId, RelayEvent),
    /// A session has started or resumed: answer it, and query the other home.
    StartSession(ConnectionId),
    /// Query the other home, unless that is under way.
    ContinueQueries,
    StopQueries,
    /// The state now permits more messages. `was_contested` is whether it permitted none before.
    ReleaseMessages {
        was_contested: bool,
    },
}

/// One endpoint's receiver at one of its homes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct ReceiverSession {
    pub state: ReceiverState,
    pub rank: SessionRank,
    pub connection: Option<ConnectionId>,
    /// The latest connection of the session, which may have ended.
    latest_connection: ConnectionId,
    /// This home has served no other session after this time. It knows nothing from before its start.
    pub exclusive_ns: u64,
    /// The time of the session's first subscription here.
    pub subscribed_ns: u64,
    /// The time at which `connection` last became `None`.
    pub disconnected_ns: u64,
    /// Only a query from this time on can confirm the session.
    min_query_ns: u64,
    /// The session in the other home's latest query, and the time of its first such query.
    queried_session: Option<(u64, u64)>,
    /// A protected session that has left this home, until the other home reports that it has none.
    protected_rival: Option<SessionRank>,
}

impl ReceiverSession {
    pub(crate) fn new(boot_ns: u64) -> Self {
        Self { exclusive_ns: boot_ns, disconnected_ns: boot_ns, ..Self::default() }
    }

    /// Returns the number of the stored session.
    pub(crate) fn get_session(&self) -> Option<u64> {
        (self.state != ReceiverState::Vacant).then_some(self.rank.session)
    }

    pub(crate) fn is_confirmed(&self) -> bool {
        matches!(self.state, ReceiverState::Confirmed { .. })
    }

    /// Returns the connection that gets a message from `origin_ns`. With `is_exclusive`, the message names this home.
    pub(crate) fn find_recipient(
        &self,
        origin_ns: u64,
        is_exclusive: bool,
    ) -> Option<ConnectionId> {
        self.connection.filter(|_| match self.state {
            ReceiverState::Vacant | ReceiverState::Contested => false,
            ReceiverState::Unconfirmed | ReceiverState::ContestedWithoutPath => is_exclusive,
            ReceiverState::Confirmed { since_ns } => is_exclusive || since_ns <= origin_ns,
        })
    }

    /// Returns the verdict on a message from `min_origin_ns` on that the receiver at `connection` has failed.
    pub(crate) fn judge_failure(
        &self,
        connection: ConnectionId,
        min_origin_ns: u64,
    ) -> Option<Verdict> {
        match self.state {
            // Another session may take this home's copy.
            _ if self.connection != Some(connection) => None,
            // A receiver fails no message that a rival from before its start may have.
            ReceiverState::Confirmed { since_ns }
                if since_ns as i64 <= self.rank.started_ns.max(min_origin_ns as i64) =>
            {
                Some(Verdict::NotDelivered)
            }
            // A rival may take the other home's copy.
            _ => Some(Verdict::Discarded),
        }
    }

    /// Starts or resumes the session of `rank`, unless the stored one outranks it.
    pub(crate) fn handle_subscribe(
        &mut self,
        now_ns: u64,
        connection: ConnectionId,
        rank: SessionRank,
        has_other_home: bool,
        actions: &mut Vec<Action>,
    ) {
        let was_vacant = self.state == ReceiverState::Vacant;
        if self.get_session() == Some(rank.session) {
            self.rank.generation = self.rank.generation.max(rank.generation);
            // The client has abandoned any earlier connection.
            if self.connection == Some(connection) || connection < self.latest_connection {
                return;
            }
        } else if !was_vacant && self.rank.excludes(self.connection.is_some(), rank) {
            let event = RelayEvent::ReceiverFenced { rival: self.rank };
            return actions.push(Action::SendEvent(connection, event));
        } else {
            self.fence_session(now_ns, rank, actions);
            if self.rank.kind == SessionKind::Protected {
                self.protected_rival = Some(self.rank).filter(|_| rank.yields_to(self.rank));
            }
            (self.rank, self.subscribed_ns) = (rank, now_ns);
            self.exclusive_ns = self.disconnected_ns;
            self.state = match has_other_home {
                true => ReceiverState::Unconfirmed,
                false => ReceiverState::Confirmed { since_ns: 0 },
            };
        }
        // Such a rival may have replaced this session without its knowledge.
        let has_later_rival = self.queried_session.is_some_and(|(session, queried_ns)| {
            session != rank.session && rank.started_ns < queried_ns as i64
        });
        match self.state {
            ReceiverState::Unconfirmed if has_later_rival => self.state = ReceiverState::Contested,
            ReceiverState::ContestedWithoutPath => self.state = ReceiverState::Contested,
            _ => {}
        }
        (self.connection, self.latest_connection) = (Some(connection), connection);
        self.min_query_ns = now_ns;
        actions.push(Action::StartSession(connection));
    }

    pub(crate) fn handle_disconnect(&mut self, now_ns: u64, connection: ConnectionId) {
        if self.connection == Some(connection) {
            (self.connection, self.disconnected_ns) = (None, now_ns);
        }
    }

    /// Answers the other home, which serves `session`.
    pub(crate) fn handle_query(
        &mut self,
        now_ns: u64,
        session: u64,
        actions: &mut Vec<Action>,
    ) -> OtherReceiver {
        if self.queried_session.is_none_or(|(known, _)| known != session) {
            self.queried_session = Some((session, now_ns));
        }
        let served_ns = if self.get_session().is_none_or(|own| own == session) {
            self.exclusive_ns
        } else if self.connection.is_none() {
            self.state = ReceiverState::Contested;
            self.disconnected_ns
        } else {
            self.min_query_ns = now_ns;
            actions.push(Action::ContinueQueries);
            let started_ns = self.rank.started_ns.saturating_sub_unsigned(now_ns);
            return OtherReceiver::Connected(SessionRank { started_ns, ..self.rank });
        };
        OtherReceiver::Absent { idle_ns: now_ns.saturating_sub(served_ns) }
    }

    /// Applies the answer to this home's query from `sent_ns` about `session`.
    pub(crate) fn handle_report(
        &mut self,
        now_ns: u64,
        (sent_ns, session): (u64, u64),
        other_receiver: OtherReceiver,
        actions: &mut Vec<Action>,
    ) {
        if self.get_session() != Some(session) || sent_ns > now_ns {
            return;
        }
        match other_receiver {
            OtherReceiver::Absent { idle_ns } if sent_ns >= self.min_query_ns => {
                let exclusive_ns = now_ns.saturating_sub(idle_ns);
                (self.queried_session, self.protected_rival) = (None, None);
                actions.push(Action::StopQueries);
                self.send_event(RelayEvent::OtherHomeChecked { exclusive_ns }, actions);
                self.confirm_session(exclusive_ns, actions);
            }
            OtherReceiver::Connected(mut rival)
                if now_ns - sent_ns <= MAX_REPORT_DELAY_NS && rival.outranks(self.rank) =>
            {
                rival.started_ns = rival.started_ns.saturating_add_unsigned(now_ns);
                self.state = ReceiverState::Contested;
                self.fence_session(now_ns, rival, actions);
            }
            _ => {}
        }
    }

    /// Notes that the other home is out of reach. It may serve a rival until the senders name this one.
    /// A yielding session does not start while `protected_rival` may be running there.
    pub(crate) fn handle_missing_path(&mut self, now_ns: u64, actions: &mut Vec<Action>) {
        if let Some(rival) = self.protected_rival.filter(|&rival| self.rank.yields_to(rival))
            && !self.is_confirmed()
        {
            self.state = ReceiverState::Contested;
            return self.fence_session(now_ns, rival, actions);
        }
        self.send_event(RelayEvent::OtherHomeChecked { exclusive_ns: self.min_query_ns }, actions);
        if self.state == ReceiverState::Contested {
            self.state = ReceiverState::ContestedWithoutPath;
            actions.push(Action::ReleaseMessages { was_contested: true });
        }
    }

    /// Takes evidence that the other home has served no rival after `exclusive_ns`. It must have been
    /// obtained after the session's latest subscription here.
    pub(crate) fn confirm_session(&mut self, exclusive_ns: u64, actions: &mut Vec<Action>) {
        match self.state {
            _ if self.connection.is_none() => return,
            ReceiverState::Confirmed { since_ns } if since_ns <= exclusive_ns => return,
            ReceiverState::Contested | ReceiverState::ContestedWithoutPath
                if exclusive_ns > self.exclusive_ns =>
            {
                // The receiver must neither take nor fail what the rival may have got.
                self.exclusive_ns = exclusive_ns;
                self.send_event(RelayEvent::Subscribed { exclusive_ns }, actions);
            }
            _ => {}
        }
        let was_contested = self.state == ReceiverState::Contested;
        self.state = ReceiverState::Confirmed { since_ns: exclusive_ns };
        actions.push(Action::ReleaseMessages { was_contested });
    }

    /// Stops serving the stored session, in favor of `rival`.
    fn fence_session(&mut self, now_ns: u64, rival: SessionRank, actions: &mut Vec<Action>) {
        self.send_event(RelayEvent::ReceiverFenced { rival }, actions);
        if self.connection.take().is_some() {
            self.disconnected_ns = now_ns;
        }
    }

    fn send_event(&self, event: RelayEvent, actions: &mut Vec<Action>) {
        actions.extend(self.connection.map(|connection| Action::SendEvent(connection, event)));
    }
}
