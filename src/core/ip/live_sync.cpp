#include "core/ip/live_sync.h"

#include <utility>

#include "core/base/backoff.h"

namespace emberline::ip {

namespace {

using namespace std::chrono_literals;

constexpr Duration quick_gap = 50ms;
constexpr Duration clock_gap = 140ms;
// A peer that was far behind may have had no room for a message.
constexpr Backoff repeat_gap{.first = 4s, .longest = 32s};
// Past this many, the list is made afresh once there is room to send.
constexpr std::size_t unsent_max = 16384;

}  // namespace

void LiveSync::offer(MessageName name) {
    is_in_step_ = is_in_step_ && unsent_.size() < unsent_max;
    if (is_in_step_) {
        unsent_.insert(name);
    }
}

void LiveSync::hear(Instant now, const Packet& packet, const Flow& flow) {
    if (std::exchange(their_view_, packet.view) != packet.view) {
        is_in_step_ = false;
    }
    const bool has_moved = std::exchange(their_holding_, packet.holding.through) != packet.holding.through;
    if (has_moved || !packet.lacks_a_message) {
        stuck_since_.reset();
        repeats_ = 0;
    } else if (now - stuck_since_.value_or(now) > repeat_gap.least_after(repeats_) + flow.patience()) {
        stuck_since_ = now;
        ++repeats_;
        is_in_step_ = false;
    } else {
        stuck_since_ = stuck_since_.value_or(now);
    }
    if (!shares_view()) {
        return;
    }
    for (const auto& [source, watermark] : packet.watermarks) {
        order_.hear_watermark(source, watermark);
    }
    for (const auto& [voter, held] : packet.held) {
        order_.hear_held(voter, held);
    }
    order_.hear_commit_point(packet.commit_point);
    order_.hear_tally(packet.holding);
    for (const Message& message : packet.messages) {
        unsent_.erase(name_of(message));
    }
}

// A source's clock runs on for ever. Past the newest message only a collection wants it, and then nobody.
std::optional<Duration> LiveSync::news_gap() const {
    if (!shares_view() || !said_) {
        return shares_view() ? std::optional{quick_gap} : std::nullopt;
    }
    const Watermarks& known = order_.watermarks();
    const Stamp newest = recent_.newest();
    const auto is_no_news = [newest](Watermark now, Watermark said) {
        return now == said || (now.count == said.count && said.clock >= newest);
    };
    if (known.held != said_->held || known.commit_point != said_->commit_point ||
        !std::ranges::equal(known.sources, said_->sources, is_no_news)) {
        return quick_gap;
    }
    return newest > known.commit_point.through && known.sources != said_->sources ? std::optional{clock_gap}
                                                                                  : std::nullopt;
}

void LiveSync::write_messages(Packet& packet, std::size_t room) {
    if (!shares_view() || room == 0) {
        return;
    }
    if (!std::exchange(is_in_step_, true)) {
        const std::vector<MessageName> names = recent_.names_after(their_holding_);
        unsent_ = {names.begin(), names.end()};
        said_.reset();
    }
    for (std::size_t used = 0; !unsent_.empty() && used < room; unsent_.erase(unsent_.begin())) {
        if (const Message* const message = recent_.find(*unsent_.begin());
            message != nullptr && message->stamp > their_holding_) {
            packet.messages.push_back(*message);
            used += sizeof(Message) + message->body.size();
        }
    }
}

void LiveSync::write_watermarks(Packet& packet) {
    const Watermarks& known = order_.watermarks();
    packet.commit_point = known.commit_point;
    packet.holding = known.holding;
    packet.lacks_a_message = order_.lacks_a_message();
    if (!shares_view() || !is_in_step_) {
        return;
    }
    for (std::size_t source = 0; source < known.sources.size(); ++source) {
        if (!said_ || known.sources[source] != said_->sources.at(source)) {
            packet.watermarks[static_cast<SourceIndex>(source)] = known.sources[source];
        }
    }
    for (std::size_t voter = 0; voter < known.held.size(); ++voter) {
        if (!said_ || known.held[voter] != said_->held.at(voter)) {
            packet.held[static_cast<VoterIndex>(voter)] = known.held[voter];
        }
    }
    said_ = known;
}

}  // namespace emberline::ip
