#pragma once

#include <utility>

#include "core/ip/packet.h"

namespace emberline::ip {

// The ways to consoles over one stream, and the receipts that wait to take them.
class LinkWays {
public:
    // So dear that nearly any way by radio wins. A further link in a row adds little, so that trucks can meet
    // at a server.
    static constexpr unsigned first_link_frames = 40;
    static constexpr unsigned next_link_frames = 4;

    void hear(const Packet& packet) {
        if (packet.report) {
            ways_ = packet.report->ways;
        }
    }
    void forget() { ways_.clear(); }
    [[nodiscard]] std::optional<unsigned> distance_to(NodeId console) const {
        const auto way = ways_.find(console);
        return way == ways_.end() ? std::nullopt : std::optional{way->second};
    }

    // One that finds the queue full is dropped, and its console asks for it in the end.
    void send(NodeId console, const TargetReceipt& receipt) {
        if (receipts_.size() < receipts_max) {
            receipts_.emplace_back(console, receipt);
        }
    }
    void write(Packet& packet) { packet.receipts = std::exchange(receipts_, {}); }

private:
    std::map<NodeId, unsigned> ways_;
    std::vector<std::pair<NodeId, TargetReceipt>> receipts_;
};

}  // namespace emberline::ip
