//! Values of settings that are written the same way in the file and in a flag.

use std::net::SocketAddr;
use std::str::FromStr;

use roam_protocol::cpu::Features;
use serde::Deserialize;

/// A set of features in its written form.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(try_from = "String")]
pub struct CpuFeatures(pub Features);

impl FromStr for CpuFeatures {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        text.parse().map(Self)
    }
}

impl TryFrom<String> for CpuFeatures {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

/// A number of bytes, which may be written like `512M`.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(try_from = "WrittenSize")]
pub struct Size(pub u64);

#[derive(Deserialize)]
#[serde(untagged)]
enum WrittenSize {
    Bytes(u64),
    Text(String),
}

impl FromStr for Size {
    type Err = String;

    fn from_str(text: &str) -> Result<Size, String> {
        let size = parse_size::Config::new().with_binary().parse_size(text);
        size.map(Size).map_err(|_| format!("'{text}' is not a size like 512M or 8G"))
    }
}

impl TryFrom<WrittenSize> for Size {
    type Error = String;

    fn try_from(written: WrittenSize) -> Result<Size, String> {
        match written {
            WrittenSize::Bytes(bytes) => Ok(Size(bytes)),
            WrittenSize::Text(text) => text.parse(),
        }
    }
}

/// Where to listen, if at all.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(try_from = "String")]
pub struct Listening(pub Option<SocketAddr>);

impl FromStr for Listening {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let address = (text != "off").then(|| text.parse()).transpose();
        address.map(Self).map_err(|_| format!("'{text}' is neither an address like 127.0.0.1:7627, nor 'off'"))
    }
}

impl TryFrom<String> for Listening {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}
