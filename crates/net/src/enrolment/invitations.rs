//! The authority's record of the tokens that it has given out. Only its own clock judges their age.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use roam_protocol::NodeId;
use serde::{Deserialize, Serialize};

use super::authority::{Authority, INVITATIONS, POINT_BYTES, PublicKey};
use super::credentials::{Credentials, SECRET, flush, write_file};
use super::joining::Application;
use super::token::{Secret, Token};
use crate::link::Tag;

/// An invitation is kept for this long after it expires, so that its holder can be told what is wrong.
const MEMORY: Duration = Duration::from_hours(30 * 24);
const ADVICE: &str = "get a new one with `roam invite`";

#[derive(Serialize, Deserialize)]
struct Invitation {
    digest: [u8; 32],
    expires: SystemTime,
    used_by: Option<NodeId>,
}

impl Authority {
    /// A token with which one machine can join, by asking this one's daemon at any of `addresses`.
    pub fn invite(&self, addresses: Vec<String>, life: Duration) -> Result<Token> {
        let _turn = self.take_turn()?;
        for entry in fs::read_dir(self.path(INVITATIONS))?.flatten() {
            if read(&entry.path()).is_ok_and(|old| old.expires.elapsed().is_ok_and(|age| age > MEMORY)) {
                fs::remove_file(entry.path())?;
            }
        }
        let secret = Secret(crate::random_bytes());
        let expires = SystemTime::now().checked_add(life).context("a token cannot last that long")?;
        self.keep(secret, &Invitation { digest: secret.digest().into(), expires, used_by: None })?;
        Ok(Token { addresses, inviter: self.own_certificate()?, secret })
    }

    pub(super) fn has_invited(&self, tag: Tag) -> bool {
        self.invitation(tag).exists()
    }

    /// A refusal is for the applicant to read, and leaves the token as it was.
    pub(super) fn redeem(&self, application: &Application) -> Result<Credentials> {
        let _turn = self.take_turn()?;
        let Application { secret, node, public_key } = application;
        let known = read(&self.invitation(secret.tag())).ok().filter(|known| secret.digest() == known.digest);
        let Some(invitation) = known else { bail!("the cluster never gave out this token; {ADVICE}") };
        if let Some(user) = &invitation.used_by {
            bail!("the token has been used already, by {user}; {ADVICE}");
        }
        if let Ok(late) = invitation.expires.elapsed() {
            bail!("the token expired {} s ago; {ADVICE}", late.as_secs());
        }
        ensure!(public_key.len() == POINT_BYTES, "the node's key is not of the kind that roam uses");
        self.check_vacancy(node)?;
        self.keep(*secret, &Invitation { used_by: Some(node.clone()), ..invitation })?;
        let credentials = self.certify(node, &PublicKey(public_key))?;
        flush(&self.record_of(node)).map(|()| credentials)
    }

    fn keep(&self, secret: Secret, invitation: &Invitation) -> Result<()> {
        Ok(write_file(&self.invitation(secret.tag()), SECRET, &postcard::to_stdvec(invitation)?)?)
    }

    fn invitation(&self, tag: Tag) -> PathBuf {
        self.path(INVITATIONS).join(tag.to_string())
    }
}

fn read(path: &Path) -> Result<Invitation> {
    Ok(postcard::from_bytes(&fs::read(path)?)?)
}
