#include "daemon/host/watchdog.h"

#include <systemd/sd-daemon.h>

namespace emberline {
namespace {

constexpr int feeds_per_limit = 4;

}  // namespace

Watchdog::Watchdog(boost::asio::io_context& loop, NodeHost& host)
    : timer_(loop, host, [this](Node&, Instant) { feed(); }) {
    sd_notify(0, "READY=1");
    if (std::uint64_t limit_us = 0; sd_watchdog_enabled(0, &limit_us) > 0) {
        interval_ = std::chrono::ceil<std::chrono::seconds>(Duration{limit_us} / feeds_per_limit);
        feed();
    }
}

void Watchdog::feed() {
    sd_notify(0, "WATCHDOG=1");
    timer_.run_after(interval_);
}

}  // namespace emberline
