#include "core/replica/stamping/salvage.h"

#include <fmt/format.h>

#include <utility>

#include "core/base/backoff.h"
#include "core/disk/records.h"
#include "core/replica/view/codec.h"

namespace emberline::ordering {

namespace {

using namespace std::chrono_literals;

// Far longer than a refill takes to start, if any node in reach has the entry.
constexpr Duration offer_patience = 30s;
// A mesh that delivers has whole logs, and must not carry what a console posted while it was cut off.
constexpr Duration hearing_patience = offer_patience / 2;
constexpr Duration try_interval = 1s;
// Nodes add up the pages, so what one misses it gets the next time round. Each round is slower than the last.
constexpr Backoff page_time{.first = 4s, .longest = 64s};

constexpr std::string_view kept_prefix = "order/skipped/";

std::string key_of(const SkippedMessage& skipped) {
    return fmt::format("{}{}/{}", kept_prefix, static_cast<unsigned>(skipped.console), skipped.message.stamp);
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
    auto others = static_cast<std::size_t>(
        std::ranges::count_if(kept_, [&](const auto& kept) { return kept.first.second != self_; }));
    for (auto oldest = kept_.begin(); others > others_skipped_messages_max;) {
        if (oldest->first.second == self_) {
            ++oldest;
        } else {
            writes_.erase(key_of(oldest->second.skipped));
            oldest = kept_.erase(oldest);
            --others;
        }
    }
}

void Salvage::forget() {
    for (const auto& [rank, kept] : std::exchange(kept_, {})) {
        writes_.erase(key_of(kept.skipped));
    }
}

void Salvage::release(std::optional<LogIndex> gap) {
    // This is not worth a write of its own, which could delay a stamp.
    if (!is_full() && (writes_.is_durable(writes_.newest()) || writes_.under_way() == writes_.newest())) {
        return;
    }
    while (!kept_.empty() && (!gap || kept_.begin()->second.through < *gap)) {
        writes_.erase(key_of(kept_.begin()->second.skipped));
        kept_.erase(kept_.begin());
    }
}

bool Salvage::hear(Instant now, const Notice& notice) {
    const std::optional<LogIndex> gap = log_.first_missing();
    if (now - tip_moved_ < hearing_patience || !gap || notice.key.detail >= salvage_page_notices ||
        notice.version >= stamp_max || !post(notice)) {
        return false;
    }
    follow_gap(now, *gap);
    is_worth_a_try_ = heard_.add(notice.body) || is_worth_a_try_;
    // Each console may have a message at the stamp before the gap.
    heard_.trim(gap_from_, log_.tip().index - *gap + 1 + consoles_max);
    return true;
}

bool Salvage::post(const Notice& notice) {
    const bool is_new = !gossip_store_.notices().contains(notice.key);
    if ((is_new && posted_.size() == salvage_notices_max) || !gossip_store_.post(notice)) {
        return false;
    }
    if (is_new) {
        posted_.push_back(notice.key);
    }
    return true;
}

void Salvage::turn_page(Instant now) {
    if (!turns_) {
        turns_ = 0;
        is_worth_a_try_ = true;
    }
    next_turn_ = now + page_time.least_after(*turns_);
    NoticeKey key{Topic::salvage, self_, 0};
    for (auto kept = kept_.lower_bound(std::max(next_page_, Rank{gap_from_, no_node})); kept != kept_.end();
         ++kept) {
        std::vector<Bytes> parts = parts_of(kept->second.skipped);
        if (key.detail + parts.size() > salvage_page_notices) {
            next_page_ = kept->first;
            return;
        }
        for (Bytes& part : parts) {
            const auto old = gossip_store_.notices().find(key);
            if (old == gossip_store_.notices().end()) {
                post({key, 0, std::move(part)});
            } else if (old->second.body != part) {
                post({key, old->second.version + 1, std::move(part)});
            }
            ++key.detail;
        }
    }
    next_page_ = {};
    turns_ = turns_.value_or(0) + 1;
}

void Salvage::retire() {
    for (const NoticeKey& key : std::exchange(posted_, {})) {
        gossip_store_.retire(key);
    }
    heard_ = {};
    next_page_ = {};
    turns_.reset();
}

std::vector<SkippedMessage> Salvage::known_messages() const {
    std::vector<SkippedMessage> messages = heard_.whole_messages();
    for (const auto& [rank, kept] : kept_) {
        messages.push_back(kept.skipped);
    }
    const auto rank_of = [](const SkippedMessage& one) { return Rank{one.message.stamp, one.console}; };
    std::ranges::stable_sort(messages, {}, rank_of);
    messages.erase(std::ranges::unique(messages, {}, rank_of).begin(), messages.end());
    return messages;
}

void Salvage::follow_gap(Instant now, LogIndex gap) {
    if (std::exchange(gap_first_, gap) != gap) {
        gap_moved_ = now;
        gap_from_ = log_.stamp_before(gap);
        is_worth_a_try_ = true;
    }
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
    follow_gap(now, *gap);
    if (is_full()) {
        timers.wake_at(now + try_interval);  // commands wait for the refill
    }
    if (!kept_.empty() &&
        timers.reached(std::max(next_turn_, std::max(tip_moved_, gap_moved_) + offer_patience))) {
        turn_page(now);
        timers.wake_at(next_turn_);
    }
    // A refill does not wake ordering, so this also finds that the gap has moved or closed.
    if (!posted_.empty() && timers.reached(next_try_)) {
        next_try_ = now + try_interval;
        timers.wake_at(next_try_);
        if (std::exchange(is_worth_a_try_, false)) {
            log_.rebuild(known_messages());
        }
    }
}

}  // namespace emberline::ordering
