#include "cluster/page/status_poller.h"

#include <nlohmann/json.hpp>

namespace emberline::cluster {

using namespace airlink;

namespace {

// Roles change slowly, and a thousand nodes asked this often cost the host little.
constexpr WallDuration round_period = std::chrono::seconds{3};

}  // namespace

StatusPoller::StatusPoller(Runner& runner) : runner_(runner), slots_(runner.fleet().members().size()) {}

void StatusPoller::keep_fresh() {
    const WallTime wall = WallClock::now();
    for (next_due_ = std::max(next_due_, wall - round_period); next_due_ < wall;
         next_due_ += round_period / slots_.size()) {
        ask(runner_.fleet().members()[next_]);
        next_ = (next_ + 1) % slots_.size();
    }
}

void StatusPoller::ask(const Member& member) {
    Slot& slot = slots_[member.station];
    if (slot.asking || !member.process.is_up() || member.process.is_starting()) {
        return;
    }
    slot.asking = true;
    start_call(
        runner_.loop(), member.process.address(), {.target = "/v1/status"}, [&slot](const ApiReply& reply) {
            slot.asking = false;
            if (reply.ok()) {
                const auto status = nlohmann::json::parse(reply.body);
                slot.glance = {status.at("voter"), status.at("radio").at("forwarder"), status.at("summary"),
                               status.at("pause").is_null() ? "" : status.at("pause").at("reason")};
            }
        });
}

}  // namespace emberline::cluster
