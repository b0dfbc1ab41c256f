#pragma once

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

namespace emberline {

// A machine that loses its power or its link closes nothing. With this, a connection that waits for it in
// silence fails after about 15 s.
inline void probe_silent_peer(int socket) {
    constexpr int idle_s = 5;
    constexpr int interval_s = 2;
    constexpr int probes = 5;
    const auto set = [socket](int level, int option, int value) {
        setsockopt(socket, level, option, &value, sizeof value);
    };
    set(SOL_SOCKET, SO_KEEPALIVE, 1);
    set(IPPROTO_TCP, TCP_KEEPIDLE, idle_s);
    set(IPPROTO_TCP, TCP_KEEPINTVL, interval_s);
    set(IPPROTO_TCP, TCP_KEEPCNT, probes);
}

}  // namespace emberline
