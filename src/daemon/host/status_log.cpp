#include "daemon/host/status_log.h"

#include <spdlog/spdlog.h>

namespace emberline {
namespace {

constexpr std::chrono::seconds look_interval{5};  // an ordinary pause is shorter

}  // namespace

StatusLog::StatusLog(boost::asio::io_context& loop, NodeHost& host)
    : host_(host), timer_(loop, host, std::bind_front(&StatusLog::look, this)) {
    timer_.run_after(look_interval);
}

void StatusLog::look(Node& /*node*/, Instant now) {
    NodeStatus status = host_.status(now);
    const std::optional<PauseCause> cause = status.pause ? std::optional{status.pause->cause} : std::nullopt;
    if (std::exchange(cause_, cause) != cause) {
        spdlog::log(cause ? spdlog::level::warn : spdlog::level::info, "{}", status.summary);
    }
    for (const std::string& alarm : status.alarms) {
        if (std::ranges::find(alarms_, alarm) == alarms_.end()) {
            spdlog::error("{}", alarm);
        }
    }
    alarms_ = std::move(status.alarms);
    timer_.run_after(look_interval);
}

}  // namespace emberline
