#pragma once

#include <set>

#include "core/ip/flow.h"
#include "core/ip/recent_messages.h"

namespace emberline::ip {

// Gives one peer the watermarks and messages of the view that both are in. Each goes once, so a loop of links
// cannot keep anything alive.
class LiveSync {
public:
    LiveSync(OrderFeed& order, const RecentMessages& recent) : order_(order), recent_(recent) {}

    // What was on its way is dropped on arrival, so all is offered again.
    void on_view_change() { is_in_step_ = false; }
    void offer(MessageName name);
    // Takes its watermarks. Its messages are the caller's to take, and must be offered first.
    void hear(Instant now, const Packet& packet, const Flow& flow);
    void write_messages(Packet& packet, std::size_t room);
    // Only into a packet that then leaves.
    void write_watermarks(Packet& packet);

    [[nodiscard]] bool shares_view() const { return their_view_ == order_.membership().number; }
    // How long after the last packet its watermarks need one. Nothing if they can wait for the next report.
    [[nodiscard]] std::optional<Duration> news_gap() const;

private:
    OrderFeed& order_;
    const RecentMessages& recent_;
    std::optional<ViewNumber> their_view_;
    Stamp their_holding_ = 0;
    bool is_in_step_ = false;  // `unsent_` is all that it lacks
    std::set<MessageName> unsent_;
    std::optional<Watermarks> said_;  // since both came to this view
    std::optional<Instant> stuck_since_;
    unsigned repeats_ = 0;
};

}  // namespace emberline::ip
