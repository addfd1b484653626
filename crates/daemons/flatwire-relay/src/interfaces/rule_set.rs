//! The nftables table as text: what a relay requires of it, and the commands that establish that.
//!
//! All relays of a host share the table. Each marks its rules with a comment, and keeps the others'.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use flatwire_model::RelayId;

const TABLE: &str = "netdev flatwire";
const OWNER_PREFIX: &str = " comment \"relay ";
/// Claims the chain of an interface that has no link yet.
const CLAIM_RULE: &str = "continue";
const ARP_RULE: &str = "meta protocol arp accept";
const FINAL_RULE: &str = "counter comment \"dropped\"";

/// Lets the cells of one link pass.
pub struct FirewallRule<'a> {
    /// The interface that the link uses.
    pub interface: &'a str,
    /// The address of this relay's socket.
    pub local: SocketAddr,
    /// The address of the neighbor's socket.
    pub peer: SocketAddr,
    /// Whether the link has no static neighbor.
    pub needs_arp: bool,
}

/// The lines of each chain, by its name. The first line is the hook.
type Chains = BTreeMap<String, Vec<String>>;

/// The chains that one relay requires, without their final rule.
#[derive(Clone, PartialEq)]
pub(crate) struct RuleSet {
    owner_comment: String,
    chains: Chains,
}

/// Returns input for `nft -f` that drops everything but `rules` on `interfaces`.
pub fn format_firewall(
    relay: RelayId,
    interfaces: &BTreeSet<&str>,
    rules: &[FirewallRule<'_>],
) -> String {
    let script = RuleSet::new(relay, interfaces, rules).format_update("").unwrap_or_default();
    format!(
        "# Only cells cross the watched interfaces. Until the relay runs, load with: nft -f firewall.nft\n{script}"
    )
}

impl RuleSet {
    /// The `netdev` hooks see every frame, ARP and LLDP included.
    pub(crate) fn new(
        relay: RelayId,
        interfaces: &BTreeSet<&str>,
        rules: &[FirewallRule<'_>],
    ) -> Self {
        let owner_comment = format!("{OWNER_PREFIX}{}\"", relay.to_index());
        let mut chains = Chains::new();
        for interface in interfaces {
            for hook in ["egress", "ingress"] {
                let mut lines = vec![
                    format!(
                        "type filter hook {hook} device \"{interface}\" priority filter; policy drop;"
                    ),
                    format!("{CLAIM_RULE}{owner_comment}"),
                ];
                for rule in rules.iter().filter(|rule| rule.interface == *interface) {
                    let statement = match hook {
                        "egress" => format_rule(rule.local, rule.peer),
                        _ => format_rule(rule.peer, rule.local),
                    };
                    lines.push(statement + &owner_comment);
                    lines.extend(rule.needs_arp.then(|| format!("{ARP_RULE}{owner_comment}")));
                }
                chains.insert(format!("{hook}_{interface}"), lines);
            }
        }
        Self { owner_comment, chains }
    }

    /// Returns input for `nft -f` that corrects the table in `listing`, or `None` if it is correct.
    /// `listing` is the output of `nft --stateless list ruleset`.
    pub(crate) fn format_update(&self, listing: &str) -> Option<String> {
        let mut script = String::new();
        let actual_chains = parse_chains(listing).unwrap_or_else(|| {
            script += &format!("delete table {TABLE}\ntable {TABLE}\n");
            Chains::new()
        });
        for name in actual_chains.keys().chain(self.chains.keys()).collect::<BTreeSet<_>>() {
            let actual = actual_chains.get(name).map_or(&[][..], Vec::as_slice);
            let expected = self.merge_chain(name, actual);
            if normalize_chain(actual) != normalize_chain(&expected) {
                script += &format!("add chain {TABLE} {name}\ndelete chain {TABLE} {name}\n");
                if !expected.is_empty() {
                    let lines = expected.join("\n        ");
                    script += &format!(
                        "table {TABLE} {{\n    chain {name} {{\n        {lines}\n    }}\n}}\n"
                    );
                }
            }
        }
        (!script.is_empty()).then(|| format!("table {TABLE}\n{script}"))
    }

    /// Lists the interfaces on which `listing` passes the cells of another relay.
    pub(crate) fn list_shared_interfaces(&self, listing: &str) -> BTreeSet<String> {
        let chains = parse_chains(listing).unwrap_or_default().into_iter();
        let shared =
            chains.filter(|(_, lines)| lines.iter().any(|line| self.is_other_relay_rule(line)));
        shared.filter_map(|(name, _)| Some(name.strip_prefix("egress_")?.to_owned())).collect()
    }

    fn is_other_relay_rule(&self, line: &str) -> bool {
        is_relay_rule(line) && !line.ends_with(&self.owner_comment)
    }

    /// Returns the lines that the chain `name` must have, which are none if no relay claims it.
    fn merge_chain(&self, name: &str, actual: &[String]) -> Vec<String> {
        let own_lines =
            self.chains.get(name).map_or(actual.get(..1).unwrap_or_default(), Vec::as_slice);
        let other_rules = actual.iter().filter(|line| self.is_other_relay_rule(line));
        let lines: Vec<_> = own_lines.iter().chain(other_rules).cloned().collect();
        if lines.len() > 1 { [lines, vec![FINAL_RULE.to_owned()]].concat() } else { Vec::new() }
    }
}

fn format_rule(source: SocketAddr, destination: SocketAddr) -> String {
    format!(
        "ip saddr {} ip daddr {} udp sport {} udp dport {} accept",
        source.ip(),
        destination.ip(),
        source.port(),
        destination.port()
    )
}

/// Returns whether a relay can have written `line`. Another program's comment may resemble an owner's.
fn is_relay_rule(line: &str) -> bool {
    let Some((statement, owner)) = line.split_once(OWNER_PREFIX) else { return false };
    let words: Vec<_> = statement.split(' ').collect();
    let parse_address = |ip_index: usize, port_index: usize| {
        format!("{}:{}", words.get(ip_index)?, words.get(port_index)?).parse().ok()
    };
    let cell_rule = Option::zip(parse_address(2, 8), parse_address(5, 11))
        .map(|(source, destination)| format_rule(source, destination));
    owner.trim_end_matches('"').parse::<u16>().is_ok()
        && [Some(CLAIM_RULE), Some(ARP_RULE), cell_rule.as_deref()].contains(&Some(statement))
}

/// Returns `None` if the table has anything but chains, such as the flag `dormant`.
fn parse_chains(listing: &str) -> Option<Chains> {
    let table_header = format!("table {TABLE} {{");
    let mut lines = listing
        .lines()
        .map(str::trim)
        .filter(|line| !line.is_empty())
        .skip_while(|line| *line != table_header)
        .skip(1);
    let mut chains = Chains::new();
    while let Some(header) = lines.next().filter(|line| *line != "}") {
        let name = header.strip_prefix("chain ")?.strip_suffix(" {")?;
        chains.insert(
            name.to_owned(),
            lines.by_ref().take_while(|line| *line != "}").map(str::to_owned).collect(),
        );
    }
    Some(chains)
}

/// Removes the order of the rules, none of which drops, and the notation of the hook's device,
/// which depends on the version of `nft`.
fn normalize_chain(lines: &[String]) -> BTreeSet<String> {
    lines
        .iter()
        .map(|line| line.replace("devices =", "device").replace([' ', '"', '{', '}'], ""))
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_rule_set(relay_index: u16, interfaces: &[&str]) -> RuleSet {
        let address = SocketAddr::from(([10, 0, 0, 1], 7460 + relay_index));
        let create_rule = |&interface| FirewallRule {
            interface,
            local: address,
            peer: address,
            needs_arp: false,
        };
        let rules: Vec<_> = interfaces.iter().map(create_rule).collect();
        RuleSet::new(RelayId(relay_index), &interfaces.iter().copied().collect(), &rules)
    }

    fn format_listing(rule_set: &RuleSet) -> String {
        let format_chain = |name: &String| {
            format!("chain {name} {{\n{}\n}}\n", rule_set.merge_chain(name, &[]).join("\n"))
        };
        format!(
            "table {TABLE} {{\n{}}}\n",
            rule_set.chains.keys().map(format_chain).collect::<String>()
        )
    }

    #[test]
    fn each_difference_from_the_required_rules_is_corrected() {
        let rule_set = create_rule_set(0, &["wan0"]);
        let listing = format_listing(&rule_set);
        assert_eq!(rule_set.format_update(&listing), None);
        assert_eq!(
            rule_set.format_update(&listing.replace("device \"wan0\"", "devices = { wan0 }")),
            None
        );
        for (old, new) in [
            ("policy drop", "policy accept"),
            ("\"wan0\"", "\"wan1\""),
            ("sport 7460", "sport 7461"),
            ("counter", "accept\ncounter"),
            ("counter", "tcp dport 22 accept comment \"relay 7\"\ncounter"),
            ("counter", "meta protocol arp accept comment \"relay maintenance\"\ncounter"),
            ("flatwire {", "flatwire {\nflags dormant"),
            ("flatwire {", "site {"),
        ] {
            let script = rule_set.format_update(&listing.replace(old, new)).unwrap();
            assert!(script.contains("chain egress_wan0 {") && !script.contains(new), "{script}");
        }
    }

    #[test]
    fn relay_removes_only_its_own_rules() {
        let listing = format_listing(&create_rule_set(0, &["wan0"]));
        assert!(!create_rule_set(1, &["wan1"]).format_update(&listing).unwrap().contains("wan0"));
        assert!(create_rule_set(0, &["wan0"]).list_shared_interfaces(&listing).is_empty());
        assert_eq!(
            create_rule_set(1, &["wan0"]).list_shared_interfaces(&listing),
            ["wan0".into()].into()
        );
        let script = create_rule_set(1, &["wan0"]).format_update(&listing).unwrap();
        assert!(script.contains("sport 7460") && script.contains("sport 7461"), "{script}");
        let script = create_rule_set(0, &["wan1"]).format_update(&listing).unwrap();
        assert!(
            script.contains("delete chain netdev flatwire egress_wan0")
                && !script.contains("\"wan0\""),
            "{script}"
        );
    }
}
