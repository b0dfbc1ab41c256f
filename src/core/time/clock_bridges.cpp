#include "core/time/clock_bridges.h"

#include <optional>
#include <utility>

namespace emberline {

namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t first_detail = 2;  // the topic's other notices have less
constexpr std::size_t bridges_max = 256;
constexpr Stamp lifetime = 1h / stamp_tick;
constexpr Stamp renewal = 20min / stamp_tick;
constexpr Stamp lead_max = 1min / stamp_tick;  // of its author's time
constexpr Stamp drift_divisor = 5'000;         // two islands part by less
// Room for jitter, which would otherwise make each measurement news.
constexpr Stamp padding = 8;
constexpr Stamp gain_min = 60;  // that is worth a flood
constexpr unsigned reading_order = 20;
constexpr unsigned lag_order = 6;

Lag aged(const ClockBridge& bridge, Stamp reading) {
    return bridge.lag.widened(std::abs(reading - bridge.reading) / drift_divisor);
}

bool still_serves(const ClockBridge& posted, const ClockBridge& measured) {
    const Lag lag = aged(posted, measured.reading);
    return posted.near == measured.near && posted.far == measured.far &&
           measured.reading - posted.reading < renewal && lag.least <= measured.lag.least &&
           measured.lag.most <= lag.most && lag.width() < measured.lag.widened(padding).width() + gain_min;
}

Bytes encode(const ClockBridge& bridge) {
    BitWriter out;
    write_name(out, bridge.near);
    write_name(out, bridge.far);
    out.number(bridge.reading, reading_order);
    out.signed_number(bridge.lag.least, lag_order);
    out.number(bridge.lag.width(), lag_order);
    return std::move(out).take();
}

std::optional<ClockBridge> decode(ByteView body) {
    BitReader in{body};
    ClockBridge bridge{read_name(in), read_name(in),
                       static_cast<Stamp>(in.number_up_to(clock_offset_max, reading_order))};
    const Stamp least = in.signed_number(lag_order);
    if (least < -clock_offset_max || least > clock_offset_max) {
        return std::nullopt;
    }
    bridge.lag = {least, least + static_cast<Stamp>(in.number_up_to(clock_offset_max, lag_order))};
    return in.ok() ? std::optional{bridge} : std::nullopt;
}

}  // namespace

void ClockBridges::offer(Stamp mesh_time, NodeId self, NodeId peer, ClockBridge measured) {
    const NoticeKey key{Topic::pulse, self, first_detail + static_cast<std::uint64_t>(peer)};
    const auto posted = bridges_.find(key);
    if (posted == bridges_.end() || !still_serves(posted->second, measured)) {
        measured.lag = measured.lag.widened(padding);
        hear(mesh_time, {key, static_cast<std::uint64_t>(mesh_time), encode(measured)});
    }
}

void ClockBridges::hear(Stamp mesh_time, const Notice& notice) {
    const bool is_bridge = notice.key.topic == Topic::pulse && notice.key.detail >= first_detail;
    const bool is_current = std::cmp_less_equal(notice.version, mesh_time + lead_max) &&
                            std::cmp_greater(notice.version, mesh_time - lifetime);
    if (!is_bridge || !is_current || (bridges_.size() == bridges_max && !bridges_.contains(notice.key))) {
        return;
    }
    if (const std::optional<ClockBridge> bridge = decode(notice.body); bridge && gossip_.post(notice)) {
        bridges_[notice.key] = *bridge;
    }
}

void ClockBridges::retire(Stamp mesh_time) {
    for (auto next = bridges_.begin(); next != bridges_.end();) {
        if (std::cmp_greater(gossip_.notices().at(next->first).version, mesh_time - lifetime)) {
            ++next;
        } else {
            gossip_.retire(next->first);
            next = bridges_.erase(next);
        }
    }
}

// At each bridge, one more reading of a name stands for all the others.
bool ClockBridges::cross(Stamp mesh_time, Lags& known) const {
    Lags found;
    const auto add = [&](ClockName name, Lag lag) {
        if (const auto [best, is_new] = found.emplace(name, lag);
            !is_new && lag.width() < best->second.width()) {
            best->second = lag;
        }
    };
    for (const auto& [key, bridge] : bridges_) {
        const auto near = known.find(bridge.near);
        const auto far = known.find(bridge.far);
        if (near != known.end() && far == known.end()) {
            add(bridge.far,
                near->second + aged(bridge, mesh_time - near->second.least).widened(clock_margin));
        } else if (near == known.end() && far != known.end()) {
            const Lag lag = aged(bridge, mesh_time - far->second.least + bridge.lag.most);
            add(bridge.near, far->second + lag.reversed().widened(clock_margin));
        }
    }
    known.insert(found.begin(), found.end());
    return !found.empty();
}

// A path between two islands passes each gateway once at most, and so takes two of its links.
Stamp ClockBridges::slack(Stamp mesh_time) const {
    std::map<NodeId, std::pair<Stamp, Stamp>> widest;
    for (const auto& [key, bridge] : bridges_) {
        if (bridge.near == bridge.far) {
            auto& [first, second] = widest[key.author];
            second = std::max(second, aged(bridge, mesh_time).magnitude());
            if (second > first) {
                std::swap(first, second);
            }
        }
    }
    Stamp sum = 0;
    for (const auto& [author, two] : widest) {
        sum += two.first + two.second;
    }
    return sum;
}

}  // namespace emberline
