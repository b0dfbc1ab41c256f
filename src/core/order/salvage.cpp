#include "core/order/salvage.h"

#include <fmt/format.h>

#include <utility>

#include "core/disk/records.h"
#include "core/order/codec.h"

namespace emberline::ordering {

namespace {

using namespace std::chrono_literals;

// Far longer than a refill takes to start, if any node in reach has the entry.
constexpr Duration offer_patience = 30s;
// A mesh that delivers has whole logs, and must not carry what a console posted while it was cut off.
constexpr Duration hearing_patience = offer_patience / 2;
constexpr Duration try_interval = 1s;

constexpr std::string_view kept_prefix = "order/skipped/";

// The longest message needs two notices. Each starts with a byte: the kind, and whether another follows.
constexpr std::size_t part_bytes_max = notice_bytes_max - 1;
constexpr std::uint64_t parts_max = 2;
static_assert(message_bytes_max <= parts_max * part_bytes_max);
constexpr unsigned kind_bits = 2;

std::string key_of(const SkippedMessage& skipped) {
    return fmt::format("{}{}/{}", kept_prefix, static_cast<unsigned>(skipped.console), skipped.message.stamp);
}

// They depend on nothing but the message, so two consoles that kept it post the same ones.
std::vector<Notice> notices_of(const SkippedMessage& skipped) {
    std::vector<Notice> notices;
    for (ByteView rest = skipped.message.body; !rest.empty();) {
        const ByteView part = rest.first(std::min(rest.size(), part_bytes_max));
        rest = rest.subspan(part.size());
        BitWriter out;
        out.bits(static_cast<std::uint64_t>(skipped.message.kind), kind_bits);
        out.flag(!rest.empty());
        out.raw(part);
        const auto detail = static_cast<std::uint64_t>(skipped.message.stamp) * parts_max + notices.size();
        notices.push_back({{Topic::salvage, skipped.console, detail}, 0, std::move(out).take()});
    }
    return notices;
}

std::optional<SkippedMessage> message_from(const GossipStore& gossip_store, NoticeKey key) {
    SkippedMessage skipped{key.author, {.stamp = static_cast<Stamp>(key.detail / parts_max)}};
    Message& message = skipped.message;
    for (bool has_more = true; has_more; ++key.detail) {
        const auto part = gossip_store.notices().find(key);
        if (part == gossip_store.notices().end()) {
            return std::nullopt;
        }
        BitReader in{part->second.body};
        message.kind = static_cast<MessageKind>(in.bits(kind_bits));
        has_more = in.flag();
        const ByteView bytes = in.rest();
        message.body.insert(message.body.end(), bytes.begin(), bytes.end());
        if (bytes.empty() || message.body.size() > message_bytes_max ||
            message.kind == MessageKind::control) {
            return std::nullopt;
        }
    }
    return skipped;
}

}  // namespace

Salvage::Salvage(NodeId self, WriteQueue& writes, const Records& records, GossipStore& gossip_store,
                 OrderLog& log, Instant now)
    : self_(self),
      writes_(writes),
      gossip_store_(gossip_store),
      log_(log),
      tip_(log.tip().index),
      tip_moved_(now),
      gap_moved_(now),
      next_try_(now) {
    for (const auto& [key, value] : records_under(records, kept_prefix)) {
        BitReader in{value};
        const LogIndex through = in.number();
        const auto console = static_cast<NodeId>(in.bits(node_bits));
        std::optional<Message> message = decode<Message>(in.rest());
        if (!in.ok() || !message) {
            refuse_record(key);
        }
        const Rank rank{message->stamp, console};
        kept_[rank] = {{console, std::move(*message)}, through};
    }
}

void Salvage::keep(std::vector<SkippedMessage> messages, LogIndex through) {
    for (SkippedMessage& skipped : messages) {
        BitWriter out;
        out.number(through);
        out.bits(static_cast<std::uint64_t>(skipped.console), node_bits);
        out.raw(encode(skipped.message));
        writes_.put(key_of(skipped), std::move(out).take());
        const Rank rank{skipped.message.stamp, skipped.console};
        kept_[rank] = {std::move(skipped), through};
    }
    // Other consoles keep their own, and cards lose only what is new.
    for (const bool spares_own : {true, false}) {
        for (auto oldest = kept_.begin(); oldest != kept_.end() && kept_.size() > skipped_messages_max;) {
            if (spares_own && oldest->second.skipped.console == self_) {
                ++oldest;
            } else {
                writes_.erase(key_of(oldest->second.skipped));
                oldest = kept_.erase(oldest);
            }
        }
    }
}

void Salvage::release(std::optional<LogIndex> gap) {
    // This is not worth a write of its own, which could delay a stamp.
    if (writes_.is_durable(writes_.newest()) || writes_.under_way() == writes_.newest()) {
        return;
    }
    while (!kept_.empty() && (!gap || kept_.begin()->second.through < *gap)) {
        writes_.erase(key_of(kept_.begin()->second.skipped));
        kept_.erase(kept_.begin());
    }
}

bool Salvage::hear(Instant now, const Notice& notice) {
    return now - tip_moved_ >= hearing_patience && log_.first_missing() &&
           std::cmp_less_equal(notice.key.detail / parts_max, stamp_max) && post(notice);
}

bool Salvage::post(const Notice& notice) {
    const bool is_new = !gossip_store_.notices().contains(notice.key);
    if ((is_new && posted_.size() == salvage_notices_max) || !gossip_store_.post(notice)) {
        return false;
    }
    if (is_new) {
        posted_.push_back(notice.key);
    }
    is_worth_a_try_ = true;
    return true;
}

void Salvage::offer(Stamp from) {
    has_offered_ = true;
    for (auto kept = kept_.lower_bound({from, no_node}); kept != kept_.end(); ++kept) {
        for (const Notice& notice : notices_of(kept->second.skipped)) {
            post(notice);
        }
    }
}

void Salvage::retire() {
    for (const NoticeKey& key : std::exchange(posted_, {})) {
        gossip_store_.retire(key);
    }
    has_offered_ = false;
}

std::vector<SkippedMessage> Salvage::posted_messages() const {
    std::vector<SkippedMessage> messages;
    for (const NoticeKey& key : posted_) {
        if (auto skipped = key.detail % parts_max == 0 ? message_from(gossip_store_, key) : std::nullopt) {
            messages.push_back(std::move(*skipped));
        }
    }
    std::ranges::sort(messages, {}, [](const SkippedMessage& one) {
        return Rank{one.message.stamp, one.console};
    });
    return messages;
}

void Salvage::follow_tip(Instant now) {
    if (const LogIndex tip = log_.tip().index; std::exchange(tip_, tip) != tip) {
        tip_moved_ = now;
        retire();
    }
}

void Salvage::step(Timers& timers) {
    if (kept_.empty() && posted_.empty()) {
        return;
    }
    const Instant now = timers.now();
    follow_tip(now);
    const std::optional<LogIndex> gap = log_.first_missing();
    release(gap);
    if (!gap) {
        retire();
        return;
    }
    if (std::exchange(gap_first_, *gap) != *gap) {
        gap_moved_ = now;
        is_worth_a_try_ = true;
    }
    if (!has_offered_ && !kept_.empty() &&
        timers.reached(std::max(tip_moved_, gap_moved_) + offer_patience)) {
        offer(log_.stamp_before(*gap));
    }
    // A refill does not wake ordering, so this also finds that the gap has moved or closed.
    if (!posted_.empty() && timers.reached(next_try_)) {
        next_try_ = now + try_interval;
        timers.wake_at(next_try_);
        if (std::exchange(is_worth_a_try_, false)) {
            log_.rebuild(posted_messages());
        }
    }
}

}  // namespace emberline::ordering
