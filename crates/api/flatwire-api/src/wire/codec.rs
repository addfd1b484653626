//! The gRPC codec of [`service`](super::service), which passes batches through without decoding them.

use std::marker::PhantomData;

use prost::Message;
use prost::bytes::{Buf, BufMut, Bytes};
use tonic::Status;
use tonic::codec::{BufferSettings, Codec, DecodeBuf, Decoder, EncodeBuf, Encoder};

use super::proto::JsonDocument;
use super::{DecodeError, MAX_FRAME_BYTES};

/// The initial size of each stream's two buffers. Most streams carry one short message at a time.
const BUFFER_BYTES: usize = 2_048;

/// A gRPC message that converts to and from its protobuf encoding.
pub(crate) trait WireMessage: Sized + Send + 'static {
    fn into_bytes(self) -> Bytes;
    fn from_bytes(bytes: Bytes) -> Result<Self, DecodeError>;
}

impl WireMessage for Bytes {
    fn into_bytes(self) -> Bytes {
        self
    }

    fn from_bytes(bytes: Bytes) -> Result<Self, DecodeError> {
        Ok(bytes)
    }
}

impl WireMessage for JsonDocument {
    fn into_bytes(self) -> Bytes {
        self.encode_to_vec().into()
    }

    fn from_bytes(bytes: Bytes) -> Result<Self, DecodeError> {
        Ok(Self::decode(bytes)?)
    }
}

/// Encodes messages of type `E` and decodes messages of type `D`.
#[derive(Default)]
pub(crate) struct WireCodec<E, D>(PhantomData<(E, D)>);

impl<E: WireMessage, D: WireMessage> Codec for WireCodec<E, D> {
    type Encode = E;
    type Decode = D;
    type Encoder = Self;
    type Decoder = Self;

    fn encoder(&mut self) -> Self {
        Self(PhantomData)
    }

    fn decoder(&mut self) -> Self {
        Self(PhantomData)
    }
}

impl<E: WireMessage, D> Encoder for WireCodec<E, D> {
    type Item = E;
    type Error = Status;

    fn encode(&mut self, message: E, buffer: &mut EncodeBuf<'_>) -> Result<(), Status> {
        buffer.put_slice(&message.into_bytes());
        Ok(())
    }

    fn buffer_settings(&self) -> BufferSettings {
        BufferSettings::new(BUFFER_BYTES, MAX_FRAME_BYTES as usize / 2)
    }
}

impl<E, D: WireMessage> Decoder for WireCodec<E, D> {
    type Item = D;
    type Error = Status;

    fn decode(&mut self, buffer: &mut DecodeBuf<'_>) -> Result<Option<D>, Status> {
        Ok(Some(D::from_bytes(buffer.copy_to_bytes(buffer.remaining()))?))
    }

    fn buffer_settings(&self) -> BufferSettings {
        BufferSettings::new(BUFFER_BYTES, 0)
    }
}
