// What a gateway keeps of one stream.
#pragma once

#include "core/ip/clock_gauge.h"
#include "core/ip/gateway.h"
#include "core/ip/link_ways.h"
#include "core/ip/live_sync.h"
#include "core/ip/log_sync.h"
#include "core/ip/notice_sync.h"

namespace emberline::ip {

struct Gateway::Stream {
    Session session;
    Flow flow;
    LiveSync live;
    NoticeSync notices;
    LogSync log;
    ClockGauge clock;
    LinkWays ways;

    std::optional<BootId> boot;  // the peer's, once it has spoken
    std::optional<Badge> badge;  // likewise; a report comes with each change
    std::vector<Bytes> riders;   // that wait to go
    Instant said_at = Instant::min();
    Instant report_due = Instant::min();
    std::pair<ViewNumber, ClockName> reported;
};

}  // namespace emberline::ip
