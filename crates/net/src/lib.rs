//! TLS links, gossip and the local sockets between roam's processes.
