#include "core/service/command/standing.h"

#include <xxhash.h>

#include "core/entry/admin_record.h"
#include "core/service/command/topics.h"

namespace emberline {

namespace {

// Keys are on disk, so these must never change. A unit's own is its id.
constexpr std::uint64_t to_many = units_max + 1;
constexpr std::uint64_t to_any = units_max + 2;

StandingKey key_of(const Entry& entry, std::uint64_t address) {
    return XXH3_64bits_withSeed(entry.topic.data(), entry.topic.size(), address);
}

}  // namespace

StandingKey key_to_any(const Entry& entry) {
    return key_of(entry, to_any);
}

StandingKey key_to_many(const Entry& entry) {
    return key_of(entry, to_many);
}

StandingKey key_to_unit(const Entry& entry, NodeId unit) {
    return key_of(entry, static_cast<std::uint64_t>(unit));
}

bool may_apply(const Entry& entry) {
    return entry.verdict == Verdict::applies || entry.verdict == Verdict::unknown;
}

bool ends_before(const Span& span, const Span& other) {
    const auto is_clear_of = [](const auto& first, const auto& second) {
        return second.start && *second.start > first.end + doubt_ticks;
    };
    return is_clear_of(span, other) || std::ranges::any_of(span.on_clocks, [&](const ClockSpan& own) {
               const auto same = std::ranges::find(other.on_clocks, own.clock, &ClockSpan::clock);
               return same != other.on_clocks.end() && is_clear_of(own, *same);
           });
}

bool can_supersede(const Entry& entry) {
    return entry.span && (entry.topic.empty() ? entry.urgent : entry.topic != message_topic);
}

bool is_later(const Entry& entry, const Entry& other) {
    if (ends_before(other.span.value(), entry.span.value())) {
        return true;
    }
    return !ends_before(entry.span.value(), other.span.value()) && entry.giver && other.giver &&
           entry.giver->name == other.giver->name &&
           static_cast<std::int32_t>(entry.giver->count - other.giver->count) > 0;
}

bool may_follow(const Entry& entry, const Entry& stood) {
    const bool wins_a_doubt = entry.urgent && !stood.urgent && entry.span.value().start;
    return is_later(entry, stood) || (wins_a_doubt && !is_later(stood, entry));
}

bool is_given_after(const Entry& entry, Stamp stamp) {
    return entry.span && ends_before({stamp, stamp}, *entry.span);
}

std::vector<StandingKey> standing_keys_of(const Entry& entry) {
    if (!can_supersede(entry)) {
        return has_admin_mark(entry.payload) ? std::vector{key_of_admin_records} : std::vector<StandingKey>{};
    }
    if (entry.zone || entry.targets.size() > few_targets_max) {
        return {key_to_any(entry), key_to_many(entry)};
    }
    std::vector<StandingKey> keys{key_to_any(entry)};
    for (const NodeId target : entry.targets) {
        keys.push_back(key_to_unit(entry, target));
    }
    return keys;
}

}  // namespace emberline
