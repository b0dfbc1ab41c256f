#include "core/service/command/try_tag.h"

#include <xxhash.h>

#include <utility>

#include "core/base/bits.h"
#include "core/service/admin/admin_record.h"
#include "core/service/command/address.h"
#include "core/service/proof/crypto.h"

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

constexpr std::size_t list_marks_max = 175;  // they fit a command

Bytes write_list(std::span<const TryMark> marks) {
    BitWriter out;
    out.number(marks.size());
    for (const TryMark mark : marks) {
        out.bits(mark, retry_tag_bits_max);
    }
    return mark_key_list(out.bytes());
}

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

TryMark passing_mark(TryMark mark) {
    return lowest_bits(~mark, retry_tag_bits_max);
}

std::size_t room_for_marks(const Entry& entry) {
    const std::size_t beside_zones = (passed_by_max - entry.passed_by.size()) * overtaken_max / passed_by_max;
    return beside_zones - entry.overtaken.size();
}

CancelledMarks spread_marks(const std::set<TryMark>& marks, std::size_t room) {
    CancelledMarks spread{{marks.begin(), marks.end()}};
    while (spread.in_entry.size() > room) {
        const std::vector<TryMark> listed = std::exchange(spread.in_entry, {});
        for (std::size_t first = 0; first < listed.size(); first += list_marks_max) {
            spread.lists.push_back(write_list(
                std::span{listed}.subspan(first, std::min(list_marks_max, listed.size() - first))));
            spread.in_entry.push_back(name_of_list(spread.lists.back()));
        }
    }
    return spread;
}

std::vector<TryMark> marks_in_list(ByteView payload) {
    BitReader in{key_list_in(payload)};
    std::vector<TryMark> marks(static_cast<std::size_t>(in.number_up_to(list_marks_max)));
    std::ranges::generate(marks, [&] { return in.bits(retry_tag_bits_max); });
    return in.ok() && in.bits_left() < 8 ? marks : std::vector<TryMark>{};
}

// Only the urgent entry's signature is checked, so nobody must find another list of that name.
TryMark name_of_list(ByteView payload) {
    constexpr std::array<std::uint8_t, 4> purpose{'l', 'i', 's', 't'};
    const auto digest = hmac_sha256(purpose, payload);
    return BitReader{digest}.bits(retry_tag_bits_max);
}

}  // namespace emberline
