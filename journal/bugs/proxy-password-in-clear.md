# An https proxy's password was sent in the clear

- **Found by** an independent test of what the node offers the outside.
- **It showed** as a plain `CONNECT`, with `Proxy-Authorization`, to the proxy in `HTTPS_PROXY=https://...`.
- **Cause:** The tunnel leaves the proxy's scheme to its connector, which was plain TCP.
- **Fix:** An `https` proxy is reached by TLS. Any scheme but that and `http` is refused before anything is sent.
- **Test:** `only_a_plain_http_proxy_is_sent_its_password_in_the_clear`, in `crates/client/src/http/transport.rs`.
- **Cost:** a plain proxy that was named as `https://` must be named as `http://`.
