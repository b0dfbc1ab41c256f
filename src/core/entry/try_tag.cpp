#include "core/entry/try_tag.h"

#include <xxhash.h>

#include "core/base/bits.h"

// These numbers are in saved logs and exports, so they must never change.
namespace emberline {

namespace {

constexpr RetryTag short_flag = RetryTag{1} << retry_tag_bits_max;
constexpr RetryTag checked_flag = short_flag << 1U;
constexpr RetryTag remainder_flag = short_flag << 2U;
constexpr RetryTag proof_flag = short_flag << 3U;
constexpr RetryTag judged_flag = short_flag << 4U;

constexpr Stamp unseen_step = 8;
constexpr Stamp usual_unseen_steps = 140;  // ten seconds

}  // namespace

RetryTag packed(const TryTag& tag) {
    return lowest_bits(tag.hash, tag.is_short ? retry_tag_bits_min : retry_tag_bits_max) | judged_flag |
           (tag.is_short ? short_flag : 0) | (tag.is_checked ? checked_flag : 0) |
           (tag.is_remainder ? remainder_flag : 0) | (tag.demands_proof ? proof_flag : 0);
}

std::optional<TryTag> try_tag_of(const Entry& entry) {
    const RetryTag word = entry.retry_tag.value_or(0);
    if ((word & judged_flag) == 0) {
        return std::nullopt;
    }
    return TryTag{lowest_bits(word, retry_tag_bits_max), (word & short_flag) != 0, (word & checked_flag) != 0,
                  (word & remainder_flag) != 0, (word & proof_flag) != 0};
}

std::optional<std::uint32_t> unseen_field(Stamp stamp, Stamp unseen_ticks, bool is_tight) {
    const Stamp steps = stamp / unseen_step - (stamp - unseen_ticks) / unseen_step;
    if (steps <= usual_unseen_steps && is_tight) {
        return std::nullopt;
    }
    return static_cast<std::uint32_t>(std::clamp<Stamp>(steps, 0, unseen_max));
}

Stamp checked_through(const Entry& entry) {
    const Stamp steps = entry.unseen ? *entry.unseen : usual_unseen_steps;
    return steps == unseen_max ? -1 : (entry.stamp / unseen_step - steps) * unseen_step;
}

TryTag shortened(TryTag tag) {
    tag.hash = lowest_bits(tag.hash, retry_tag_bits_min);
    tag.is_short = true;
    return tag;
}

bool have_same_hash(const TryTag& one, const TryTag& other) {
    return one.is_short || other.is_short ? shortened(one).hash == shortened(other).hash
                                          : one.hash == other.hash;
}

TryMark mark_of(const TryTag& tag, ByteView payload) {
    return lowest_bits(XXH3_64bits_withSeed(payload.data(), payload.size(), tag.hash), retry_tag_bits_max);
}

}  // namespace emberline
