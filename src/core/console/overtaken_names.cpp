#include "core/console/overtaken_names.h"

#include <xxhash.h>

#include <bit>

#include "core/base/bits.h"
#include "core/console/retry_tag.h"
#include "core/log/address.h"
#include "core/log/command_body.h"

// These hashes are in saved logs, so they must never change.
namespace emberline {

namespace {

// A routine command's tag is even, so the lowest bit tells a filter's words from tags.
constexpr RetryTag filter_flag = 1;
constexpr std::size_t word_bits = retry_tag_bits_max - 1;

struct Section {
    std::size_t first_word = 0;
    std::size_t words = 0;
    unsigned hashes = 0;
};
// Thousands of keys fill their section. The others then still spare other units, and other words.
constexpr Section key_section{0, 56, 10};
constexpr Section address_section{56, 4, 3};
constexpr Section payload_section{60, 4, 3};
static_assert(payload_section.first_word + payload_section.words == overtaken_max);

struct Bit {
    std::size_t word = 0;
    RetryTag mask = 0;
};

std::vector<Bit> bits_of(const Submission& routine) {
    std::vector<Bit> bits;
    const auto add = [&bits](Section section, ByteView bytes) {
        for (unsigned seed = 0; seed < section.hashes; ++seed) {
            const auto place = static_cast<std::size_t>(
                XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed) % (section.words * word_bits));
            bits.push_back({section.first_word + place / word_bits, RetryTag{2} << place % word_bits});
        }
    };
    BitWriter units;
    for (const NodeId target : routine.targets) {
        units.bits(static_cast<std::uint64_t>(target), node_bits);
    }
    add(key_section, Bytes(routine.retry_key.begin(), routine.retry_key.end()));
    add(address_section,
        routine.zone.empty() ? std::move(units).take() : Bytes(routine.zone.begin(), routine.zone.end()));
    add(payload_section, routine.payload);
    return bits;
}

}  // namespace

void OvertakenNames::add(const Submission& routine) {
    if (routine.retry_key.empty()) {
        return;
    }
    if (tags_.size() <= overtaken_max) {
        tags_.insert(retry_tag_of(routine));
    }
    filter_.resize(overtaken_max, filter_flag);
    for (const Bit bit : bits_of(routine)) {
        filter_[bit.word] |= bit.mask;
    }
}

std::vector<RetryTag> OvertakenNames::marks() const {
    return tags_.size() > overtaken_max ? filter_ : std::vector(tags_.begin(), tags_.end());
}

bool is_filter(std::span<const RetryTag> marks) {
    return marks.size() == overtaken_max && (marks.front() & filter_flag) != 0;
}

bool is_crowded(std::span<const RetryTag> filter) {
    constexpr std::size_t bits_set_max = key_section.words * word_bits * 3 / 8;
    std::size_t bits_set = 0;
    for (const RetryTag word : filter.subspan(key_section.first_word, key_section.words)) {
        bits_set += static_cast<std::size_t>(std::popcount(word & ~filter_flag));
    }
    return bits_set > bits_set_max;
}

bool filter_names(std::span<const RetryTag> filter, const Submission& routine) {
    return std::ranges::all_of(bits_of(routine), [&](Bit bit) { return (filter[bit.word] & bit.mask) != 0; });
}

}  // namespace emberline
