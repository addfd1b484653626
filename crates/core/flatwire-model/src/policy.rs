//! Access control: who may act as which endpoint, and which flows an endpoint may open.

use serde::{Deserialize, Serialize};
use wildmatch::WildMatch;

use crate::{EndpointId, FlowClass, FlowSpec, NS_PER_S, Network, Refusal};

/// A name in which `*` matches any text and `?` any one character.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "String", into = "String")]
pub struct NamePattern(WildMatch);

impl NamePattern {
    /// Parses `pattern`.
    pub fn new(pattern: &str) -> Self {
        Self(WildMatch::new(pattern))
    }

    /// Returns whether the whole of `name` matches.
    pub fn matches(&self, name: &str) -> bool {
        self.0.matches(name)
    }
}

impl From<String> for NamePattern {
    fn from(pattern: String) -> Self {
        Self::new(&pattern)
    }
}

impl From<NamePattern> for String {
    fn from(pattern: NamePattern) -> Self {
        pattern.0.to_string()
    }
}

fn matches_any(patterns: &[NamePattern], name: &str) -> bool {
    patterns.iter().any(|pattern| pattern.matches(name))
}

/// The management requests that a principal may make, in increasing order of privilege.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    strum::Display,
    strum::EnumString,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case", ascii_case_insensitive)]
pub enum Role {
    /// None.
    #[default]
    Endpoint,
    /// Those that only read.
    Observer,
    /// All.
    Operator,
}

/// An authenticated API user and its permissions.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Principal {
    /// Appears in logs and in the event log.
    pub name: String,
    /// The endpoints as which the principal may attach.
    #[serde(default)]
    pub endpoints: Vec<NamePattern>,
    /// What it may do through the management API.
    #[serde(default)]
    pub role: Role,
}

impl Principal {
    /// Returns whether the principal may attach as `endpoint`.
    pub fn may_attach(&self, endpoint: &str) -> bool {
        matches_any(&self.endpoints, endpoint)
    }
}

/// A TLS client certificate that identifies a principal.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Credential {
    /// SHA-256 of the certificate's DER encoding.
    #[serde(with = "hex")]
    pub fingerprint: [u8; 32],
    /// The user that the certificate stands for.
    pub principal: Principal,
}

/// A Unix account on the hosts of some relays.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct UnixAccount {
    /// Patterns for the names of those relays.
    pub relays: Vec<NamePattern>,
    /// The account's name or numeric user ID, and its permissions.
    pub principal: Principal,
}

impl UnixAccount {
    /// Returns whether the account may use the socket of the relay named `relay`.
    pub fn is_on_relay(&self, relay: &str) -> bool {
        matches_any(&self.relays, relay)
    }
}

/// Permits flows of `classes` from `sources` to `destinations`. An absent quota is unlimited.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FlowRule {
    /// Patterns for the name of the sender.
    pub sources: Vec<NamePattern>,
    /// Patterns for the names of the receivers.
    pub destinations: Vec<NamePattern>,
    /// The classes that the rule permits.
    pub classes: Vec<FlowClass>,
    /// Most open flows of one source in one class.
    pub max_flows: Option<u32>,
    /// The quota on a flow's `max_message_bytes`.
    pub max_message_bytes: Option<u32>,
    /// The quota on a flow's `burst_messages`.
    pub max_burst_messages: Option<u32>,
    /// The quota on a flow's peak rate.
    pub max_messages_per_second: Option<u32>,
}

impl FlowRule {
    /// Creates a rule that matches every flow and has no quota.
    pub fn allow_all() -> Self {
        use FlowClass::{Alarm, Control, Other, Telemetry, Trip};
        Self {
            sources: vec![NamePattern::new("*")],
            destinations: vec![NamePattern::new("*")],
            classes: vec![Trip, Alarm, Control, Telemetry, Other],
            max_flows: None,
            max_message_bytes: None,
            max_burst_messages: None,
            max_messages_per_second: None,
        }
    }

    fn matches(&self, source: &str, destination: &str, class: FlowClass) -> bool {
        self.classes.contains(&class)
            && matches_any(&self.sources, source)
            && matches_any(&self.destinations, destination)
    }

    /// Returns the name and value of the first quota that `spec` exceeds.
    fn find_exceeded_quota(&self, spec: &FlowSpec, open_flow_count: usize) -> Option<(&str, u32)> {
        let exceeds_rate = |limit: &u32| {
            let min_interval_ns = NS_PER_S.checked_div(u64::from(*limit));
            min_interval_ns.is_none_or(|interval_ns| spec.message_interval_ns < interval_ns)
        };
        let quotas = [
            ("max_flows", self.max_flows.filter(|limit| open_flow_count >= *limit as usize)),
            (
                "max_message_bytes",
                self.max_message_bytes.filter(|limit| spec.max_message_bytes > *limit),
            ),
            (
                "max_burst_messages",
                self.max_burst_messages.filter(|limit| spec.burst_messages > *limit),
            ),
            ("max_messages_per_second", self.max_messages_per_second.filter(exceeds_rate)),
        ];
        quotas.into_iter().find_map(|(name, limit)| Some((name, limit?)))
    }
}

/// The access rules of a network. Whatever they do not permit is denied.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Policy {
    /// The flows that may be opened.
    pub rules: Vec<FlowRule>,
    /// The clients that may connect with TLS.
    pub credentials: Vec<Credential>,
}

impl Policy {
    /// Creates a policy that permits every flow, for laboratory networks.
    pub fn allow_all() -> Self {
        Self { rules: vec![FlowRule::allow_all()], credentials: Vec::new() }
    }
}

impl Network {
    /// Checks that, for each destination, some rule permits `spec` within its quotas.
    /// `open_flow_count` counts the other open flows of `spec.source` in `spec.class`.
    pub fn check_policy(&self, spec: &FlowSpec, open_flow_count: usize) -> Result<(), Refusal> {
        let get_name = |id: EndpointId| match self.endpoints.get(id.to_index()) {
            Some(endpoint) => Ok(endpoint.name.as_str()),
            None => Err(Refusal::InvalidRequest(format!("unknown endpoint #{id}"))),
        };
        let (source, class) = (get_name(spec.source)?, spec.class);
        for &destination in &spec.destinations {
            let destination = get_name(destination)?;
            let rules = self.policy.rules.iter();
            let rules = rules.filter(|rule| rule.matches(source, destination, class));
            // `None` is the minimum, so one rule whose quotas hold is enough.
            let cause = match rules
                .map(|rule| rule.find_exceeded_quota(spec, open_flow_count))
                .min()
            {
                Some(None) => continue,
                Some(Some((quota, limit))) => format!("the quota {quota} = {limit} excludes this"),
                None => "no rule permits this".to_owned(),
            };
            return Err(Refusal::Policy(format!(
                "{cause} {class} flow from {source:?} to {destination:?}"
            )));
        }
        Ok(())
    }

    /// Returns whether the source of `spec` may send [bulk packets](crate::bulk) beside that flow. They have
    /// no rate, so each destination needs a rule for the class `other` without a quota on the rate.
    pub fn permits_bulk(&self, spec: &FlowSpec) -> bool {
        let get_name = |id: EndpointId| Some(&self.endpoints.get(id.to_index())?.name);
        spec.class == FlowClass::Other
            && spec.destinations.iter().all(|&destination| {
                get_name(spec.source).zip(get_name(destination)).is_some_and(
                    |(source, destination)| {
                        self.policy.rules.iter().any(|rule| {
                            rule.max_messages_per_second.is_none()
                                && rule.matches(source, destination, spec.class)
                                && rule.find_exceeded_quota(spec, 0).is_none()
                        })
                    },
                )
            })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Protection, RelayId};

    fn create_network(rules: Vec<FlowRule>) -> Network {
        let mut network = Network::default();
        for name in ["scada", "breaker-1", "office"] {
            network.add_endpoint(name, &[RelayId(0)]).unwrap();
        }
        network.policy.rules = rules;
        network
    }

    fn create_spec() -> FlowSpec {
        FlowSpec {
            source: EndpointId(0),
            destinations: vec![EndpointId(1)],
            class: FlowClass::Trip,
            deadline_ns: 40_000_000,
            max_message_bytes: 250,
            burst_messages: 3,
            message_interval_ns: NS_PER_S / 30,
            protection: Protection::Full,
        }
    }

    fn create_rule() -> FlowRule {
        FlowRule {
            sources: vec![NamePattern::new("scada")],
            destinations: vec![NamePattern::new("breaker-*")],
            classes: vec![FlowClass::Trip],
            max_flows: Some(2),
            max_message_bytes: Some(250),
            max_burst_messages: Some(3),
            max_messages_per_second: Some(30),
        }
    }

    #[test]
    fn empty_policy_denies() {
        let result = create_network(Vec::new()).check_policy(&create_spec(), 0);
        assert!(matches!(result, Err(Refusal::Policy(_))));
    }

    #[test]
    fn rule_permits_exactly_up_to_its_limits() {
        let network = create_network(vec![create_rule()]);
        assert_eq!(network.check_policy(&create_spec(), 1), Ok(()));
        let cases = [
            (create_spec(), 2, "max_flows = 2"),
            (FlowSpec { max_message_bytes: 251, ..create_spec() }, 0, "max_message_bytes"),
            (FlowSpec { burst_messages: 4, ..create_spec() }, 0, "max_burst_messages"),
            (FlowSpec { message_interval_ns: NS_PER_S / 31, ..create_spec() }, 0, "per_second"),
            (FlowSpec { class: FlowClass::Alarm, ..create_spec() }, 0, "no rule"),
            (FlowSpec { source: EndpointId(2), ..create_spec() }, 0, "no rule"),
            (
                FlowSpec { destinations: vec![EndpointId(1), EndpointId(2)], ..create_spec() },
                0,
                "office",
            ),
        ];
        for (spec, open_flow_count, expected) in cases {
            let message = network.check_policy(&spec, open_flow_count).unwrap_err().to_string();
            assert!(message.contains(expected), "{message}");
        }
    }

    #[test]
    fn wider_rule_overrides_quota() {
        let network = create_network(vec![create_rule(), FlowRule::allow_all()]);
        assert_eq!(network.check_policy(&create_spec(), 100), Ok(()));
    }
}
