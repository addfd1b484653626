//! The fields of a spare copy that follow its times: its egresses, the links that it avoids and its path.

use arrayvec::ArrayVec;
use flatwire_model::{
    CopyHeader, CopyPriority, MAX_HOP_COUNT, MAX_RELAY_COUNT, PortIndex, RelayId,
};

use super::{Malformed, read_array};

/// Two failed relays take four entries.
pub(crate) const MAX_AVOIDED_COUNT: usize = 4;
pub(crate) const MAX_FLOOD_HOP_COUNT: u8 = 15;
/// The priority and the egress, and then the flood flag and the number of avoided links.
pub(super) const FIXED_BYTES: usize = 3;
const FLOOD_BYTES: usize = 4;
const AVOIDED_LINK_BYTES: usize = 3;
pub(super) const MAX_ROUTE_BYTES: usize =
    FIXED_BYTES + FLOOD_BYTES + MAX_AVOIDED_COUNT * AVOIDED_LINK_BYTES + MAX_HOP_COUNT - 1;
const EGRESS_BITS: u32 = 14;
const FLOOD_FLAG: u8 = 0x80;
const RELAY_BITS: u32 = 12;

const _: () = assert!(MAX_RELAY_COUNT <= 1 << RELAY_BITS);

/// A link direction that a spare copy has found blocked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct AvoidedLink {
    pub sender: RelayId,
    pub port: PortIndex,
}

impl AvoidedLink {
    pub(crate) fn encode(self) -> [u8; AVOIDED_LINK_BYTES] {
        let [high, low] = self.sender.0.to_be_bytes();
        [high, low, self.port.0]
    }

    pub(crate) fn decode([high, low, port]: [u8; AVOIDED_LINK_BYTES]) -> Self {
        Self { sender: RelayId(u16::from_be_bytes([high, low])), port: PortIndex(port) }
    }
}

/// With the egresses, this defines the subgraph on which a copy is flooded.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct FloodScope {
    pub ingress: RelayId,
    /// The most hops of a path from the ingress to the copy's `egress`, and to its `flood_egress`.
    pub hop_limits: [u8; 2],
}

/// How a spare copy travels.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct CopyRoute<'a> {
    pub header: CopyHeader,
    /// Has a meaning only if the header has a `flood_egress`.
    pub scope: FloodScope,
    pub avoided: &'a [[u8; AVOIDED_LINK_BYTES]],
    /// The ports of the remaining hops. A copy that is only flooded has none.
    pub path: &'a [u8],
}

impl<'a> CopyRoute<'a> {
    pub(crate) fn new(header: CopyHeader) -> Self {
        Self { header, scope: FloodScope::default(), avoided: &[], path: &[] }
    }

    /// Returns the size of the fields before the path, given the last of their [`FIXED_BYTES`].
    pub(super) fn count_field_bytes(flags: u8) -> Result<usize, Malformed> {
        let flood_bytes = if flags & FLOOD_FLAG == 0 { 0 } else { FLOOD_BYTES };
        match usize::from(flags & !FLOOD_FLAG) {
            count @ ..=MAX_AVOIDED_COUNT => {
                Ok(FIXED_BYTES + flood_bytes + count * AVOIDED_LINK_BYTES)
            }
            _ => Err(Malformed),
        }
    }

    #[inline]
    pub(super) fn decode(mut fields: &'a [u8], path: &'a [u8]) -> Result<Self, Malformed> {
        let [high, low, flags] = read_array(&mut fields)?;
        let target = u16::from_be_bytes([high, low]);
        let egress = RelayId(target % (1 << EGRESS_BITS));
        let priority =
            *CopyPriority::ALL.get(usize::from(target >> EGRESS_BITS)).ok_or(Malformed)?;
        let mut route = Self::new(CopyHeader { egress, priority, flood_egress: None });
        if flags & FLOOD_FLAG != 0 {
            let [a, b, c, limits] = read_array(&mut fields)?;
            let relays = u32::from_be_bytes([0, a, b, c]);
            route.header.flood_egress = Some(RelayId(relays as u16 % (1 << RELAY_BITS)));
            let ingress = RelayId((relays >> RELAY_BITS) as u16);
            route.scope = FloodScope { ingress, hop_limits: [limits >> 4, limits & 15] };
        }
        Ok(Self { avoided: fields.as_chunks().0, path, ..route })
    }

    /// Returns the fields and the path.
    #[inline]
    pub(super) fn encode(&self) -> ArrayVec<u8, MAX_ROUTE_BYTES> {
        let Self { header, scope: FloodScope { ingress, hop_limits }, avoided, path } = *self;
        let [high, low] = (header.egress.0 | (header.priority as u16) << EGRESS_BITS).to_be_bytes();
        let mut bytes = ArrayVec::new();
        bytes.extend([
            high,
            low,
            avoided.len() as u8 | header.flood_egress.map_or(0, |_| FLOOD_FLAG),
        ]);
        if let Some(egress) = header.flood_egress {
            let [_, a, b, c] =
                (u32::from(ingress.0) << RELAY_BITS | u32::from(egress.0)).to_be_bytes();
            bytes.extend([a, b, c, hop_limits[0] << 4 | hop_limits[1]]);
        }
        bytes.extend(avoided.as_flattened().iter().chain(path).copied());
        bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_route_keeps_each_field_at_its_limit() {
        let last_relay = RelayId::from_index(MAX_RELAY_COUNT - 1);
        let header =
            CopyHeader { egress: last_relay, priority: CopyPriority::Other, flood_egress: None };
        let routed = CopyRoute {
            avoided: &[[1, 2, 3]; MAX_AVOIDED_COUNT],
            path: &[255; MAX_HOP_COUNT - 1],
            ..CopyRoute::new(header)
        };
        let relays =
            [(last_relay, Some(RelayId(1))), (RelayId(1), Some(last_relay)), (RelayId(0), None)];
        for (ingress, flood_egress) in relays {
            let mut route = routed;
            if flood_egress.is_some() {
                route.header.flood_egress = flood_egress;
                route.scope = FloodScope { ingress, hop_limits: [MAX_FLOOD_HOP_COUNT, 2] };
            }
            let bytes = route.encode();
            let field_bytes = CopyRoute::count_field_bytes(bytes[FIXED_BYTES - 1]).unwrap();
            let (fields, path) = bytes.split_at(field_bytes);
            assert_eq!(CopyRoute::decode(fields, path).unwrap(), route);
        }
    }
}
